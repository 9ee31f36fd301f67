#!/usr/bin/env bash
# Leaves the files of Sheaf's image in the new folder TREE: the program and what it loads, but no shell.
# Usage: tree.sh BUILD TREE
set -euo pipefail
here=$(dirname "$0") build=$1 tree=$2

mkdir "$tree"
install -D --strip "$build/sheaf" "$tree/usr/bin/sheaf"
install -D -m 644 "$here/../../LICENSE" "$tree/usr/share/doc/sheaf/copyright"
cmake --install "$build" --component notices --prefix "$tree/usr" >/dev/null
install -D -m 644 {,"$tree"}/etc/ssl/certs/ca-certificates.crt

loaded=("/usr/lib/$(uname -m)-linux-gnu/libcurl.so.4")
[[ $(uname -m) != x86_64 ]] || loaded+=(/usr/lib/x86_64-linux-gnu/libIPSec_MB.so.1)
"$here/gather.sh" "$tree" "${loaded[@]}"
