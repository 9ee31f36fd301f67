#!/usr/bin/env bash
# The one-machine figures of docs/scaling.md. It needs root, jq, NumPy, 32 cores, 100 GB of memory, and 40 GB of disk.
# Usage, from the top of a built checkout: run.sh SCRATCH_FOLDER PART...
set -uo pipefail
scratch=$1
programs=$PWD/build/release
python=${PYTHON:-python3}
mkdir -p "$scratch"

workload() { # FOLDER_NAME WORKLOAD [FLAGS...]
  [[ -d $scratch/$1 ]] || "$programs/sheaf-bench" generate "$2" "$scratch/$1" "${@:3}" 2>/dev/null
}

bench() { # FOLDER_NAME FLAGS...
  echo "$*: rate, passed, on time, p50, p99, fan-out, calls, router us, shard us, client us, wire KB, hits"
  "$programs/sheaf-bench" run "$scratch/$1" --shards 180 --rankers 100 --json "${@:2}" 2>"$scratch/log" >"$scratch/out"
  jq -c '[.rate, .passed, .on_time_share, .p50_ms, .p99_ms, .fanout_mean, .calls_per_request,
    .server_cpu_us_per_request.router, .server_cpu_us_per_request.shard, .client_cpu_us_per_request,
    (.wire_bytes_per_request / 1000 | round), .cache_hit_share]' "$scratch/out"
  jq -sc '{wrong: map(.wrong) | add} + (.[0] | {busiest_shard_ratio, largest_shard_ratio, publish_s, visible_s,
    worst_cutover_on_time_share, peak_memory_bytes, failures}) + (.[0].setup | {lanes, cores, routers})' "$scratch/out"
  [[ -s $scratch/out ]] || tail -n 2 "$scratch/log"
}

measure() { # FOLDER_NAME SHARDS LANES [RANKERS]
  echo "$*"
  "$python" experiments/growth/costs.py "$programs" "$scratch/cluster" "$scratch/$1" "${@:2}" 2>&1 | tail -n 9
}

for part in "${@:2}"; do
  case $part in
  lanes)
    workload kestrel kestrel
    bench kestrel --rates 500,1000,2000,4000,7000,10000,14000 --duration 2
    ;;
  plain)
    workload kestrel kestrel
    cp -rs "$scratch/kestrel" "$scratch/plain"
    rm "$scratch/plain/workload.json"
    jq '.lanes = 1' "$scratch/kestrel/workload.json" >"$scratch/plain/workload.json"
    bench plain --rates 1000,2000,4000,7000,10000,14000 --duration 2
    rm -r "$scratch/plain"
    ;;
  flat)
    workload flat flat --scale 0.1
    bench flat --rates 2000 --duration 2
    ;;
  wide-rows)
    workload wide-rows kestrel --scale 0.1 --dim 128
    bench wide-rows --rates 500,1000,2000,4000,7000 --duration 2
    ;;
  trouble)
    workload kestrel kestrel
    bench kestrel --rate "${RATE:-1000}"
    ;;
  sizes)
    workload small kestrel --scale 0.1
    for shards in 45 180; do measure small $shards 0; done
    ;;
  rankers)
    workload small kestrel --scale 0.1
    measure small 60 0 2500
    ;;
  many-rows)
    for millions in 20 200; do
      "$python" -m experiments.growth.many_rows "$programs" "$scratch/cluster" "$scratch/rows" $millions 2>&1 | tail -n 2
    done
    ;;
  starved) # Can 540 nodes form a cluster on two cores, or on one?
    for cores in 0-1 0; do
      SECONDS=0
      taskset -c $cores timeout 35 "$programs/sheaf" cluster up --dir "$scratch/starved" --shards 180 >/dev/null 2>&1
      echo "cores $cores: exit code $? after $SECONDS s, $(cat "$scratch"/starved/logs/controller*.log | grep -c 'leading in') elections"
      "$programs/sheaf" cluster down --dir "$scratch/starved" >/dev/null
      rm -r "$scratch/starved"
    done
    ;;
  *) echo "no such part: $part" >&2 && exit 2 ;;
  esac
done
