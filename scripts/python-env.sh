#!/usr/bin/env bash
# Creates the environment of environment.yml unless it exists, and prints its folder.
# The folder is named after the file's contents, so checkouts share it without ever changing it.
set -euo pipefail

spec=$(dirname "$0")/../environment.yml
prefix=${XDG_CACHE_HOME:-$HOME/.cache}/sheaf/env-$(sha256sum <"$spec" | cut -c 1-12)

mkdir -p "$(dirname "$prefix")"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/complete ]]; then
  if ! command -v micromamba >/dev/null; then
    echo "The Python environment (environment.yml) needs micromamba on PATH." >&2
    exit 1
  fi
  echo "Installing environment.yml into $prefix" >&2
  rm -rf "$prefix"
  micromamba create --yes --quiet --prefix "$prefix" --file "$spec" >&2
  touch "$prefix/complete"
fi
echo "$prefix"
