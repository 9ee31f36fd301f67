#!/usr/bin/env bash
# Completes an image's file tree from this Debian system. Adds each FILE, the libraries that the tree's programs
# need, and their packages' licences and versions, where scanners look for them.
# Usage: gather.sh TREE [FILE...]
set -euo pipefail
tree=$1
shift

libraries=$(find -L "$tree/usr/bin" "$@" -type f -exec ldd {} \; 2>/dev/null | sed -nE 's|^[^/]*(/\S+) \(0x.*|\1|p' | sort -u)
for file in "$@" $libraries; do
  install -D "$file" "$tree$file"
  real=$(realpath "$file")
  package=$(dpkg-query --search "*${real#/usr}" | sed -n '1s/: .*//p')
  install -D -m 644 {,"$tree"}"/usr/share/doc/${package%:*}/copyright"
  mkdir -p "$tree/var/lib/dpkg/status.d"
  dpkg-query --status "$package" >"$tree/var/lib/dpkg/status.d/${package%:*}"
done
install -D -m 644 {,"$tree"}/etc/os-release
chmod -R a+rX "$tree"
