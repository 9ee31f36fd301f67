#!/usr/bin/env bash
# trace.sh OUT SECONDS sheaf-bench run ARGUMENTS...
# Runs a benchmark that was built with dump.patch, and samples every core of it meanwhile. `show.py OUT 0 60` draws that.
set -euo pipefail
out=$(realpath "$1") seconds=$2
shift 2
mkdir "$out"
(
  until [[ -s $out/start || -e $out/end ]]; do sleep 0.05; done
  [[ -e $out/end ]] ||
    perf record -q -k CLOCK_MONOTONIC -a -F 997 -e cpu-clock -B -N -o "$out/perf.data" -- sleep "$seconds"
) &
SHEAF_DUMP=$out "$@" --timeline "$out/timeline.json" || true
touch "$out/end"
wait
