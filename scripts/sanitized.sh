#!/usr/bin/env bash
# Runs a command, and fails if a sanitizer reports anything in any process that it starts. A cluster survives
# the death of a node, so a test's own verdict is not enough.
# Usage: sanitized.sh REPORT_FOLDER COMMAND...
set -uo pipefail
reports=$(realpath -m "$1")
shift
mkdir -p "$reports"
rm -f "$reports"/report.*

options=log_path=$reports/report:print_stacktrace=1:print_cmdline=1
scripts=$(realpath "$(dirname "$0")")
ASAN_OPTIONS=$options UBSAN_OPTIONS=$options LSAN_OPTIONS=suppressions=$scripts/lsan-suppressions.txt \
  TSAN_OPTIONS=$options:suppressions=$scripts/tsan-suppressions.txt "$@"
result=$?

for report in "$reports"/report.*; do
  # A process that is killed during its leak check leaves a file with no finding.
  grep -qsE '^SUMMARY: ' "$report" || continue
  echo "== $report"
  head -n 80 "$report"
  result=1
done
exit "$result"
