#!/usr/bin/env bash
# Performs each live operation of docs/operate/operations.md on a local cluster, each during a benchmark run of its own
# that checks every answer. Fails if an operation fails or a run misses the gate, so use a quiet machine.
# Usage: [SHARDS=8] [SCALE=0.05] [RATE=1000] [DEADLINE_MS=12] [OPERATIONS="add_nodes grow"] \
#   scripts/operations-under-load.sh [BENCH FLAG...]
# OPERATIONS defaults to all. Those that need spares must come after add_nodes.
# shellcheck disable=SC2317 # The operations are called by name.
set -euo pipefail

PATH=$(realpath "$(dirname "$0")/../build/release"):$PATH
shards=${SHARDS:-8}
added_shards=$(((shards + 1) / 2))
bench_flags=("$@")
work=$(mktemp -d -p "${TMPDIR:-/var/tmp}" sheaf-operations.XXXXXX)
cd "$work"

clean_up() {
  [[ ! -e c/layout ]] || sheaf cluster down --dir c
  rm -rf "$work"
}
trap clean_up EXIT

# Makes the workload last $1 seconds, and expect $2 versions with the same rows as its first.
shape_workload() {
  python3 - "$1" "$2" "${DEADLINE_MS:-12}" <<'END'
import json, pathlib, sys
path = pathlib.Path("workload/workload.json")
spec = json.loads(path.read_text())
again = {"dir": "v1", "kind": "full", "at_s": 3}
spec.update(duration_s=int(sys.argv[1]), deadline_ms=float(sys.argv[3]), faults=[])
spec["versions"][1:] = [again] * int(sys.argv[2])
path.write_text(json.dumps(spec))
END
}

version=1
result=0

# under_load SECONDS NEW_VERSIONS OPERATION: the operation starts 3 s into the run, and must end within it.
under_load() {
  shape_workload "$1" "$2"
  : >log
  sheaf-bench run workload --cluster c --loaded "$version" --follow --rate "${RATE:-1000}" \
    "${bench_flags[@]}" >report 2>log &
  local bench=$!
  until grep -q offering log; do
    kill -0 "$bench" 2>/dev/null || { cat log && exit 1; }
    sleep 0.1
  done
  sleep 3
  local started=${EPOCHREALTIME/[.,]/}
  "$3" >operation.log 2>&1 || { cat operation.log && result=1; }
  echo "$3, in $(((${EPOCHREALTIME/[.,]/} - started) / 1000)) ms:"
  kill -0 "$bench" 2>/dev/null || { echo "  it outlasted the run" && result=1; }
  wait "$bench" || result=1
  sed '/CPU a request/d; s/^/  /' report
  version=$((version + $2))
}

nothing() { true; }
add_nodes() { sheaf cluster add --dir c --spares $((3 * added_shards + 2)) --routers 1; }
drain_live_node() {
  sheaf drain --cluster c shard-0-0 && sheaf cluster stop --dir c shard-0-0 && sheaf forget --cluster c shard-0-0
}
replace_dead_node() { sheaf cluster stop --dir c --kill shard-1-1 && sheaf drain --cluster c shard-1-1; }
replace_etcd_member() {
  sheaf cluster stop --dir c --kill etcd-1 && rm -r c/data/etcd-1 && sheaf cluster start --dir c etcd-1
}
grow() { sheaf rebalance --cluster c --shards $((shards + added_shards)); }
shrink() { sheaf rebalance --cluster c --shards "$shards"; }
rolling_restart() { sheaf cluster restart --dir c; }

sheaf-bench generate kestrel workload --scale "${SCALE:-0.05}" 2>/dev/null
sheaf cluster up --dir c --shards "$shards" --router-threads 2 >/dev/null
sheaf publish --cluster c workload/v1 >/dev/null

all="nothing add_nodes drain_live_node replace_dead_node replace_etcd_member grow shrink rolling_restart"
for operation in ${OPERATIONS:-$all}; do
  case $operation in
    grow | shrink) under_load 20 1 "$operation" ;;
    rolling_restart) under_load $((45 + shards)) 0 "$operation" ;;
    *) under_load 15 0 "$operation" ;;
  esac
done
exit "$result"
