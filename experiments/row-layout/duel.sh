#!/usr/bin/env bash
# duel.sh OLD NEW OUT: builds OUT/duel from two checkouts. OLD has been built.
set -euo pipefail
here=$(dirname "$0") old=$1 new=$2 out=$3
# With -fipa-ra, a side would call its CRC with no vzeroupper, which the product never does.
compile() { g++ -fno-ipa-ra -O3 -g1 -std=c++20 -I"$1/src" -I"$old/src" -I"$old/include" "${@:2}"; }
for side in Old OldNarrow New NewNarrow; do
  [[ $side = Old* && -e $out/$side.o ]] && continue
  compile "$([[ $side = Old* ]] && echo "$old" || echo "$new")" -DSIDE=$side "$([[ $side = *Narrow ]] && echo -DNARROW || echo -DWIDE)" \
    -c "$here/side.cc" -o "$out/$side.o" &
done
[[ $out/duel.o -nt $here/duel.cc ]] || compile "$old" -c "$here/duel.cc" -o "$out/duel.o"
wait
g++ "$out"/{duel,Old,OldNarrow,New,NewNarrow}.o "$old"/build/release/src/{store/libsheaf_store,model/libsheaf_model,base/libsheaf_base}.a -o "$out/duel"
