#!/bin/bash
# Builds build/paged-layout/compare, which prints the figures of journal/paged-layout.md. It needs 10 GB of memory.
set -euo pipefail
cd "$(dirname "$0")/../.."
out=build/paged-layout
mkdir -p "$out/released"
git archive d8e12f5 src include | tar -x -C "$out/released"

# build_side NAME TREE FLAG...
build_side() {
  local name=$1 tree=$2 source flags
  shift 2
  for source in "$tree"/src/{base,model,store}/*.cc experiments/paged-layout/side.cc; do
    case $source in
      *_test.cc | *_fuzz.cc) continue ;;
      *_avx2.cc) flags=(-mavx2) ;;
      *_avx512.cc) flags=(-mavx512f) ;;
      *) flags=() ;;
    esac
    ccache g++ -std=c++20 -O3 -w -I"$tree/src" -I"$tree/include" "-DSIDE_NAME=\"$name\"" "$@" "${flags[@]}" \
      -c "$source" -o "$out/$name-$(basename "$source").o"
  done
}
build_side released "$out/released" -Dsheaf=released &
build_side paged . -DPAGED
wait $!
g++ -std=c++20 -O3 -pthread experiments/paged-layout/compare.cc "$out"/*.o -o "$out/compare"
