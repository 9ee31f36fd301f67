#!/usr/bin/env bash
# The one-machine figures of journal/scaling-at-d8e12f5.md.
# It needs root, jq, NumPy, 24 cores, 100 GB of memory, and 40 GB of disk.
# Usage, from the top of a built checkout: run.sh SCRATCH_FOLDER PART...
set -uo pipefail
scratch=$(realpath -m "$1")
rates=500,1000,2000,3000,4500,7000
programs=$PWD/build/release
python=${PYTHON:-python3}
mkdir -p "$scratch"

workload() { # FOLDER_NAME WORKLOAD [FLAGS...]
  [[ -d $scratch/$1 ]] || "$programs/sheaf-bench" generate "$2" "$scratch/$1" "${@:3}" 2>/dev/null
}

with_lanes() { # FOLDER_NAME NEW_FOLDER_NAME LANES
  rm -rf "${scratch:?}/$2"
  cp -rs "$scratch/$1/." "$scratch/$2"
  rm "$scratch/$2/workload.json"
  jq ".lanes = $3" "$scratch/$1/workload.json" >"$scratch/$2/workload.json"
}

bench() { # FOLDER_NAME FLAGS...
  echo "$*: rate, passed, on time, p50, p99, fan-out, calls, router us, shard us, client us, wire KB, hits, stolen"
  "$programs/sheaf-bench" run "$scratch/$1" --json "${@:2}" 2>"$scratch/log" >"$scratch/out"
  jq -c '[.rate, .passed, .on_time_share, .p50_ms, .p99_ms, .fanout_mean, .calls_per_request,
    .server_cpu_us_per_request.router, .server_cpu_us_per_request.shard, .client_cpu_us_per_request,
    (.wire_bytes_per_request / 1000 | round), .cache_hit_share, .stolen_cores]' "$scratch/out"
  jq -sc '{wrong: map(.wrong) | add} + (.[0] | {busiest_shard_ratio, largest_shard_ratio, publish_s, visible_s,
    worst_cutover_on_time_share, peak_memory_bytes, failures}) + (.[0].setup | {lanes, cores, routers})' "$scratch/out"
  [[ -s $scratch/out ]] || tail -n 2 "$scratch/log"
}

# With so little merged, the shard nodes need most of the cores.
bench_180() { bench "$@" --shards 180 --rankers 100 --client-cores 3 --router-cores 8; }

measure() { # FOLDER_NAME SHARDS LANES [RANKERS]
  echo "$*"
  "$python" -m experiments.growth.costs "$programs" "$scratch/cluster" "$scratch/$1" "${@:2}" 2>&1 | tail -n 9
}

for part in "${@:2}"; do
  case $part in
  lanes)
    workload kestrel kestrel
    bench_180 kestrel --rates $rates --duration 2
    ;;
  plain)
    workload kestrel kestrel
    with_lanes kestrel plain 1
    bench_180 plain --rates $rates --duration 2
    ;;
  flat)
    workload flat flat --scale 0.1
    measure flat 180 0
    ;;
  wide-rows)
    workload wide-rows kestrel --scale 0.1 --dim 128
    bench_180 wide-rows --rates $rates --duration 2
    ;;
  full-run)
    workload kestrel kestrel
    bench_180 kestrel --rate "${RATE:-1000}"
    ;;
  growth) # On the first 6, 12 and 24 cores.
    workload small kestrel --scale 0.1
    for times in 1 2 4; do
      with_lanes small grown $times
      (
        taskset -cp 0-$((6 * times - 1)) $BASHPID >/dev/null
        bench grown --shards $((15 * times)) --routers $((3 * times)) --rankers $((20 * times)) \
          --client-cores $times --router-cores $((3 * times)) \
          --rates "$(seq -s, $((1000 * times)) $((300 * times)) $((2500 * times)))" --duration 2
      )
    done
    ;;
  troubles)
    workload small kestrel --scale 0.1
    rm -rf "$scratch/hosts"
    "$python" -m experiments.growth.troubles "$scratch/hosts" "$scratch/small" \
      calm loss slow-node slow-router zone host --rates 4000,6000,8000,10000,12000
    ;;
  sizes)
    workload small kestrel --scale 0.1
    for shards in 45 180; do measure small $shards 0; done
    ;;
  rankers)
    workload small kestrel --scale 0.1
    measure small 60 0 2500
    ;;
  overload)
    workload small kestrel --scale 0.1
    # shellcheck disable=SC2086 # a list
    "$python" -m experiments.growth.overload "$programs" "$scratch/cluster" "$scratch/small" \
      ${LOADS:-12,2500,10000 100,2500,10000 1000,2500,10000} 2>&1 | tail -n 6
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
