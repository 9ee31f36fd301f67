#!/usr/bin/env bash
# build.sh, from the top of a tree. Leaves its programs and the stand-in libraries in build/sealed. See README.md.
set -euo pipefail
here=$(dirname "$0")
out=build/sealed
make build
mkdir -p $out/avx2 $out/openssl
cp -L build/release/{sheaf,sheaf-bench} $out
gcc -O2 -shared -fPIC "$here/without_avx512.c" -o $out/avx2/libIPSec_MB.so.1
gcc -shared -x c /dev/null -o $out/openssl/libIPSec_MB.so.1
if [[ -e src/net/tls_records.cc ]]; then patch -p1 <"$here/switches.patch"; fi
sed -i /UseHugePage/d experiments/cold-calls/cold_calls.cc
experiments/cold-calls/build.sh build/release $out/cold
