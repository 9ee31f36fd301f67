#!/usr/bin/env bash
# build-commit.sh COMMIT TARGET...: builds a commit of this repository's history, in build/COMMIT.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=$1
shift
mkdir -p "build/$commit"
git archive "$commit" | tar --extract --directory "build/$commit"
cd "build/$commit"
cmake --preset release --log-level=WARNING
cmake --build --preset release --target "$@"
