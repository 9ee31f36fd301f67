#!/usr/bin/env bash
# Builds each variant of the programs into /tmp/layout, from the top of the tree. It takes all cores.
set -euo pipefail
here=$PWD/experiments/code-layout out=/tmp/layout
scripts/install-packages.sh build
command -v ld.lld >/dev/null || apt-get -qq install lld
cmake --preset release --log-level=WARNING
ninja -C build/release --quiet sheaf sheaf-bench
mkdir -p $out/first /tmp/profile
cp build/release/{sheaf,sheaf-bench} $out/first
$out/first/sheaf-bench generate kestrel $out/kestrel --scale 0.05
variant() { "$here/variant.py" build/release "$out/$1" "$(nproc)" "$2" "$3"; }

variant ordered "" "-fuse-ld=lld -Wl,--symbol-ordering-file=$here/functions.txt,--no-warn-symbol-ordering"
variant counting -fprofile-generate "-fprofile-generate $here/dump.cc"
start=$(($(date +%s) + 20))
"$out/counting/sheaf-bench" run $out/kestrel --shards 20 --calm --rate 1000 --rankers 10 --start-at $start --duration 6 --work-dir /dev/shm &
variant lto -flto "-flto=8 -ffunction-sections -w"
while (($(date +%s) <= start)); do sleep 0.1; done
touch /tmp/profile/start
sleep 3
touch /tmp/profile/stop
wait
guided="-fprofile-use -fprofile-correction -fprofile-partial-training --param=hot-bb-count-fraction=100000"
variant pgo "$guided" -Wl,-z,keep-text-section-prefix
variant both "$guided -flto" "-flto=auto -ffunction-sections -w --param=hot-bb-count-ws-permille=1000 -Wl,-z,keep-text-section-prefix"
