#!/bin/sh
# build.sh BUILD_DIR PROGRAM, from the top of the tree, once the build folder is configured.
set -e
ninja -C "$1" sheaf_net sheaf_pki >/dev/null
g++ -std=c++20 -O3 -g1 -Isrc -Iinclude experiments/cold-calls/cold_calls.cc -o "$2" \
  "$1/src/pki/libsheaf_pki.a" "$1/src/net/libsheaf_net.a" "$1/src/model/libsheaf_model.a" \
  "$1/src/base/libsheaf_base.a" -lssl -lcrypto -static-libstdc++ -static-libgcc
