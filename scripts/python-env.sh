#!/usr/bin/env bash
# Creates the environment of the given file, or of environment.yml, unless it exists, and prints its folder.
# The folder is named after the file's contents, so checkouts share it without ever changing it.
set -euo pipefail

spec=${1:-$(dirname "$0")/../environment.yml}
prefix=${XDG_CACHE_HOME:-$HOME/.cache}/sheaf/env-$(sha256sum <"$spec" | cut -c 1-12)

mkdir -p "$(dirname "$prefix")"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/complete ]]; then
  if ! command -v micromamba >/dev/null; then
    cat >&2 <<'END'
FAILED: micromamba is not on PATH. It installs the tools of environment.yml, which the tests, the linters and
the packages need, and Debian has no package of it. It is one program, and needs no root:

    https://mamba.readthedocs.io/en/latest/installation/micromamba-installation.html

Put it on PATH and run this again. 'make build' and 'make demo' work without it.
END
    exit 1
  fi
  echo "Installing $(basename "$spec") into $prefix" >&2
  rm -rf "$prefix"
  micromamba create --yes --quiet --prefix "$prefix" --file "$spec" >&2
  touch "$prefix/complete"
fi
echo "$prefix"
