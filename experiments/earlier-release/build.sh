#!/usr/bin/env bash
# Usage: experiments/earlier-release/build.sh DIR
#
# Builds today's benchmark against the product of d8e12f5, so that a change in the harness is not taken for a
# change in the product. Leaves sheaf and sheaf-bench in DIR/build/release. Run it again to update the harness.
set -euo pipefail

readonly release=d8e12f5
root=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
dir=${1:?usage: $0 DIR}

mkdir -p "$dir"
git -C "$root" archive "$release" | tar -x -C "$dir" --exclude=bench
rm -rf "$dir/bench"
cp -R "$root/bench" "$dir/bench"
cp "$root"/experiments/earlier-release/*.cc "$dir/bench"
git -C "$root" show "$release:bench/CMakeLists.txt" >"$dir/bench/CMakeLists.txt"
cd "$dir"
cmake --preset release -DSHEAF_TESTS=OFF
cmake --build --preset release --target sheaf sheaf-bench
