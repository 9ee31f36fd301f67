#!/usr/bin/env bash
# Tries the chart, and the image of that file tree, on real pods. Nothing is pulled: the other images are made here.
# Usage: with-tools.sh run.sh NEW_FOLDER IMAGE_TREE DNS_CACHE_SECONDS [OPTION of tests.kubernetes...]
set -euo pipefail
cd "$(dirname "$0")/../.."
folder=$1 tree=$2 dns_cache_s=$3
mkdir "$folder" "$folder/images"

# image_of PROGRAM ARGUMENT...
image_of() {
  # kubectl needs the dynamic loader, which ldd shows only for a program with libraries.
  install -D -t "$folder/trees/$1/usr/bin" "$(command -v "$1")" /usr/bin/true
  deploy/image/gather.sh "$folder/trees/$1"
  deploy/image/pack.sh "$folder/trees/$1" "localhost/$1:test" "$folder/images/$1.tar" "$@"
}
image_of sleep infinity
image_of etcd
image_of kubectl
scripts/build-commit.sh f33c41fc sheaf
build/f33c41fc/deploy/image/tree.sh build/f33c41fc/build/release "$folder/trees/last"
deploy/image/pack.sh "$folder/trees/last" localhost/sheaf:last "$folder/images/last.tar" sheaf
rm -r "$folder/trees"
deploy/image/pack.sh "$tree" localhost/sheaf:next "$folder/images/next.tar" sheaf
cp dist/sheaf-*.oci.tar "$folder/images"

tests/kubernetes/sandbox.sh "$folder" "$dns_cache_s" \
  env PYTHONPATH=build/release/python python -m tests.kubernetes "$folder/work" --dns-cache-s "$dns_cache_s" "${@:4}"
