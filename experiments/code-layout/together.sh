#!/usr/bin/env bash
# together.sh VARIANT...: runs a cluster of each at the same time, on the same 24 cores, and prints their CPU for a request.
cd /tmp/layout || exit
start=$(($(date +%s) + ${LEAD_S:-26}))
for variant in $(shuf -e "$@"); do
  taskset -c 0-23 "$variant/sheaf-bench" run kestrel --json --calm --rate 2500 --rankers 25 --start-at $start --duration 6 \
    --client-cores 9 --router-cores 2 --work-dir /dev/shm 2>"$variant/log" | python3 -c '
import json, sys
run = json.load(sys.stdin)
servers = run["server_cpu_us_per_request"]
print(sys.argv[1], run["client_cpu_us_per_request"], servers["shard"], servers["router"],
      *(run[key] for key in ("calls_per_request", "on_time_share", "wrong")))
' "$variant" || tail -n 3 "$variant/log" &
done
wait
