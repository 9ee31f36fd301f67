#!/usr/bin/env bash
# Runs a command with Kubernetes, Helm and a container runtime on PATH. Debian's runtime is only unpacked, since
# installing it would start a service, and remove Docker's.
set -euo pipefail
here=$(dirname "$(realpath "$0")")

runtime=$here/../../build/container-runtime
if [[ ! -d $runtime ]]; then
  rm -rf "$runtime.new" && mkdir -p "$runtime.new"
  (cd "$runtime.new" && apt-get -qq download runc containerd containernetworking-plugins)
  for package in "$runtime.new"/*.deb; do dpkg --extract "$package" "$runtime.new" && rm "$package"; done
  mv "$runtime.new" "$runtime"
fi
runtime=$(realpath "$runtime")
helm=$("$here/../../scripts/python-env.sh" "$here/helm.yml")
kubernetes=$("$here/../../scripts/python-env.sh" "$here/kubernetes.yml")
CNI_BIN=$runtime/usr/lib/cni PATH=$helm/bin:$kubernetes/bin:$runtime/usr/bin:$runtime/usr/sbin:$PATH:/usr/sbin exec "$@"
