#!/usr/bin/env bash
# Gives capi_test a cluster with two versions. Usage: capi_test.sh SHEAF CAPI_TEST
set -euo pipefail
sheaf=$1 capi_test=$2
work=$(mktemp -d)
trap '"$sheaf" cluster down --dir "$work/cluster"; rm -rf "$work"' EXIT

mkdir -p "$work"/v{1,2}/user
"$capi_test" write "$work"
"$sheaf" cluster up --dir "$work/cluster" --shards 2 --replicas 2 --routers 1
"$sheaf" publish --cluster "$work/cluster" "$work/v1"
"$sheaf" publish --cluster "$work/cluster" "$work/v2"
"$capi_test" read "$work/cluster"
