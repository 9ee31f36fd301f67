#!/bin/bash
# Prints the figures of journal/one-cache-for-all-readers.md. Takes a minute and 2 GB of memory, after `make build`.
set -euo pipefail
cd "$(dirname "$0")/../.."
out=build/release/hot-cache
mkdir -p "$out"
for program in probe real_size; do
  g++ -std=c++20 -O3 -Isrc -Iinclude "experiments/hot-cache/$program.cc" \
    build/release/src/{engine/libsheaf_engine,batch/libsheaf_batch,cache/libsheaf_cache,calls/libsheaf_calls}.a \
    build/release/src/{net/libsheaf_net,model/libsheaf_model,base/libsheaf_base}.a -o "$out/$program"
  "$out/$program"
done
