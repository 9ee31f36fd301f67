#!/usr/bin/env bash
# kestrel.sh WORKLOAD plain|avx512|avx2|openssl FLAGS...: one run of this tree's programs on 24 cores, in brief.
set -euo pipefail
workload=$1 cipher=$2
shift 2
[[ $cipher != plain ]] || set -- --insecure "$@"
LD_LIBRARY_PATH=$PWD/build/sealed/$cipher taskset -c 0-23 build/sealed/sheaf-bench run "$workload" --json "$@" \
  2>build/sealed/log | python3 -c '
import json, sys
for run in map(json.loads, sys.stdin):
    print(sys.argv[1], run["rate"], "void" if run["void"] else "passed" if run["passed"] else "failed",
          *(round(run[key] or 0, digits) for key, digits in [("cpu_us_per_request", None),
            ("client_cpu_us_per_request", None), ("p50_ms", 1), ("p99_ms", 1), ("on_time_share", 4), ("wrong", None)]))
' "$cipher" || tail -n 3 build/sealed/log
