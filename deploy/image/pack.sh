#!/usr/bin/env bash
# Makes an OCI archive of a file tree, with no daemon and without root. The Containerfile has the same settings.
# Usage: pack.sh TREE NAME:TAG ARCHIVE ENTRYPOINT...
set -euo pipefail
tree=$1 name=$2 archive=$3
shift 3
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

umoci init --layout "$work/oci"
umoci new --image "$work/oci:$name"
tar -C "$tree" --sort=name --owner=0 --group=0 --numeric-owner -cf "$work/layer.tar" .
umoci raw add-layer --image "$work/oci:$name" "$work/layer.tar"
umoci config --image "$work/oci:$name" --config.user 65532:65532 --config.env PATH=/usr/bin "${@/#/--config.entrypoint=}"
umoci gc --layout "$work/oci"
tar -C "$work/oci" -cf "$archive" oci-layout index.json blobs
