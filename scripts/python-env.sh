#!/usr/bin/env bash
# Creates the environment of environment.yml unless it is up to date, and prints its folder.
# All checkouts share it. SHEAF_ENV names another folder.
set -euo pipefail

spec=$(dirname "$0")/../environment.yml
prefix=${SHEAF_ENV:-${XDG_CACHE_HOME:-$HOME/.cache}/sheaf/env}
stamp=$prefix/sheaf-environment.yml

mkdir -p "$(dirname "$prefix")"
exec 9>"$prefix.lock"
flock 9
if ! cmp -s "$spec" "$stamp"; then
  if ! command -v micromamba >/dev/null; then
    echo "The Python environment (environment.yml) needs micromamba on PATH." >&2
    exit 1
  fi
  echo "Installing environment.yml into $prefix" >&2
  verb=create
  [[ -d $prefix/conda-meta ]] && verb=install
  micromamba "$verb" --yes --quiet --prefix "$prefix" --file "$spec" >&2
  cp "$spec" "$stamp"
fi
echo "$prefix"
