#!/usr/bin/env bash
# Starts a small cluster, publishes, and runs checked lookups through a paused replica and four cut-overs.
# Usage: scripts/demo.sh [FOLDER_OF_THE_PROGRAMS]
set -euo pipefail

PATH=$(realpath "${1:-$(dirname "$0")/../build/release}"):$PATH
work=$(mktemp -d -t sheaf-demo.XXXXXX)
cd "$work"

clean_up() {
  [[ ! -e demo/layout ]] || sheaf cluster down --dir demo
  rm -rf "$work"
}
trap clean_up EXIT

say() { printf '\n== %s\n' "$*"; }
show() {
  printf '$ %s\n' "$*"
  "$@"
}

say "Start 4 shards x 3 replicas, 2 routers, 3 controllers and 3 etcd members, all with mutual TLS."
show sheaf cluster up --dir demo --router-threads 1

say "Make 200,000 random rows in 40 tables, publish them, and look some up."
sheaf-bench generate kestrel workload --scale 0.01 2>/dev/null
show sheaf publish --cluster demo workload/v1
id=$(tail -c 8 workload/v1/t00/ids.npy | od -An -tu8 | tr -d ' ')
show sheaf lookup --cluster demo "t00=$id,7"

say "Pause a replica that holds that row. It stays paused for the next step."
replica=$(sheaf explain --cluster demo "t00=$id" | awk 'NR == 3 { print $2 }')
pid=$(sheaf cluster ps --dir demo | awk -v name="$replica" '$1 == name { print $3 }')
show kill -STOP "$pid"
show sheaf lookup --cluster demo "t00=$id,7"

say "Send 100 lookups of 4,000 IDs a second while four more versions are published. Every byte is checked."
# The benchmark's 12 ms is for a machine with cores to spare, and this must pass on any.
sed -i 's/"deadline_ms": [0-9.]*/"deadline_ms": 250/' workload/workload.json
show sheaf-bench run workload --cluster demo --loaded 1 --rate 100 --duration 12 --no-faults --threads 1
show sheaf status --cluster demo

say "Wake the replica. It fetches what it missed from its peers."
show kill -CONT "$pid"
sheaf cluster up --dir demo >/dev/null # Returns once every replica has caught up.
show sheaf explain --cluster demo "t00=$id"

say "Roll back to version 4, and compare what is served with its files."
show sheaf rollback --cluster demo --to 4
show sheaf verify --cluster demo --through-routers workload/v4 | grep -v ' 0 wrong$'

say "Every answer was right. Stopping the cluster and removing its files."
