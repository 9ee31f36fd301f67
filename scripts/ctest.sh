#!/usr/bin/env bash
# Runs a build's tests. Of those that pass, it shows only the slowest.
# Usage: ctest.sh BUILD CTEST_OPTION...
set -euo pipefail
passed=$(mktemp)
trap 'sort -rn "$passed" | sed -n "1,10p"; rm "$passed"' EXIT

ctest --test-dir "$@" --output-on-failure --no-tests=error --timeout 900 |
  awk -v passed="$passed" '
    /^ +Start +[0-9]+: / { next }
    /^ *[0-9]+\/[0-9]+ Test .* Passed / { sub(/^[^:]*: /, ""); print $(NF - 1), "s", $1 >passed; next }
    { print; fflush() }'
