#!/usr/bin/env bash
# Builds the checkouts that are named, together, and installs Valkey and NumPy into /tmp/v.
set -euo pipefail
"$(dirname "$0")/../../scripts/install-packages.sh" build test
micromamba create --yes --quiet --prefix /tmp/v -c conda-forge valkey-server=9.1.0 python=3.11 numpy &
jobs=($!)
for checkout in "$@"; do
  (cd "$checkout" && cmake --preset release -DSHEAF_TESTS=OFF && ninja -C build/release sheaf sheaf-bench) | tail -5 &
  jobs+=($!)
done
for job in "${jobs[@]}"; do wait "$job"; done
