#!/usr/bin/env bash
# Runs a ranker and one of its 11 nodes under Callgrind, and counts the code that their lookups touch.
# Usage: count.sh PROGRAMS WORKLOAD OUT. Give the workload a deadline of 400 ms.
set -euo pipefail
programs=$(realpath "$1") out=$(realpath -m "$3")
mkdir "$out"
grind=(valgrind --tool=callgrind --dump-instr=yes --dump-line=no --compress-pos=no --compress-strings=no
  --separate-threads=yes --demangle=no --skip-plt=no "--log-file=$out/log.%p")
"$programs/sheaf" cluster up --dir "$out/cluster" --shards 11 --replicas 1 --routers 1 >/dev/null
trap '"$programs/sheaf" cluster down --dir "$out/cluster" >/dev/null; rm -r "$out/cluster"' EXIT
"$programs/sheaf" cluster stop --dir "$out/cluster" shard-0-0 >/dev/null
"${grind[@]}" "--callgrind-out-file=$out/node" "$programs/sheaf" shard --config "$out/cluster/config/shard-0-0.toml" 2>"$out/node.log" &
node=$!
sleep 6
bench=(run "$2" --cluster "$out/cluster/client.toml" --direct --lanes 1 --rankers 1 --client-cores 0 --no-rebalance --calm --rate 20 --duration 12)
"${grind[@]}" "--callgrind-out-file=$out/ranker" "$programs/sheaf-bench" "${bench[@]}" 2>"$out/ranker.log" &
until grep -q offering "$out/ranker.log"; do sleep 0.2; done
sleep 1
callgrind_control --zero $! >/dev/null
wait $! || true
kill $node
wait
here=$(dirname "$0")
echo node && grep -l ServeCall "$out"/node-* | xargs "$here/touched.py" 100 >"$out/functions.txt"
echo ranker && grep -lE 'Dispatcher|Driver' "$out"/ranker-* | grep -v -- -01 | xargs "$here/touched.py" 100 >>"$out/functions.txt"
