#!/bin/bash
# count.sh CHECKOUT SCRATCH: prints the instructions of a healthy lookup in that checkout's engine. Needs valgrind.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
checkout=$(realpath "$1")
mkdir -p "$2" && cd "$2"
flags=(-std=c++20 -O3 -I"$checkout/src" -I"$checkout/include")
find "$checkout"/src/{base,model,calls,cache,batch,engine,net/frame.cc} "$here/healthy.cc" -name '*.cc' ! -name '*_test.cc' \
  ! -name '*_fuzz.cc' -print0 | xargs -0 -n1 -P8 g++ "${flags[@]}" -c
ar rcs all.a ./*.o
g++ healthy.o all.a -o healthy
for shape in "direct 1" "direct 100" "direct 4000" "routers 100" "cached 100"; do
  read -ra words <<<"$shape"
  valgrind -q --tool=callgrind --collect-atstart=no --callgrind-out-file="${shape// /-}.out" ./healthy "${words[@]}"
  awk -v shape="$shape" '/^totals:/ { print shape ": " $2 / 1000 }' "${shape// /-}.out"
done
