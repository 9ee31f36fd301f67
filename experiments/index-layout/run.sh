#!/bin/bash
# Prints the tables of journal/index-layout.md and journal/gather-limits.md. Takes some minutes and 30 GB of memory.
# It measures the layout of d8e12f5: run it in a checkout of that commit.
set -euo pipefail
cd "$(dirname "$0")/../.."
cmake --preset release >/dev/null
cmake --build --preset release --target sheaf_store
out=build/release/index-layout
mkdir -p "$out"
for program in gather deltas pipelines aged; do
  g++ -std=c++20 -O3 -Isrc -Iinclude "experiments/index-layout/$program.cc" \
    build/release/src/{store/libsheaf_store,model/libsheaf_model,base/libsheaf_base}.a -o "$out/$program"
done
for workload in kestrel flat; do
  "$out/gather" "$workload" 64
  "$out/gather" "$workload" 256 30
  "$out/deltas" "$workload"
  "$out/deltas" "$workload" grow
  "$out/pipelines" "$workload"
  "$out/aged" "$workload"
done
