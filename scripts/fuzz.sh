#!/usr/bin/env bash
# Runs each libFuzzer program of a build for a while. Corpora stay in BUILD/fuzz, so runs add up.
# Usage: fuzz.sh BUILD SECONDS JOBS
set -euo pipefail
build=$(realpath "$1")
export work=$build/fuzz seconds=$2

fuzz() {
  local name
  name=$(basename "$1")
  mkdir -p "$work/$name"
  if ! "$1" -max_total_time="$seconds" -artifact_prefix="$work/$name-" "$work/$name" >"$work/$name.log" 2>&1; then
    tail -n 60 "$work/$name.log"
    return 1
  fi
  echo "$name: $(tail -n 1 "$work/$name.log")"
}
export -f fuzz

# shellcheck disable=SC2016 # The inner shell expands it.
find "$build" -type f -executable -name '*_fuzz' -print0 | xargs -0 -n 1 -P "$3" bash -c 'fuzz "$1"' fuzz
