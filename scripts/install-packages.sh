#!/usr/bin/env bash
# Installs those Debian packages of the named groups that are missing.
# Usage: install-packages.sh build|test|lint|python|java|package|image...
set -euo pipefail

declare -A groups=(
  [build]="g++ make cmake ninja-build pkg-config mold ccache etcd-server libssl-dev libxxhash-dev
    libcli11-dev nlohmann-json3-dev libtomlplusplus-dev libgrpc++-dev libprotobuf-dev
    protobuf-compiler protobuf-compiler-grpc libgtest-dev libgmock-dev zlib1g-dev
    libcurl4-openssl-dev libpugixml-dev libnghttp2-dev"
  [test]="git patch curl jq openssl etcd-client iproute2 nftables memcached prometheus chromium
    e2fsprogs libfaketime libeatmydata1 strace"
  [lint]="git clang-19 clang-tidy-19 clang-format-19 libclang-rt-19-dev llvm-19 shellcheck"
  [python]="git python3-dev python3-venv"
  [java]="openjdk-17-jdk-headless"
  [package]="dpkg-dev file python3-numpy systemd"
  [image]="umoci ca-certificates"
)
[[ $(uname -m) != x86_64 ]] || groups[build]+=" libipsec-mb-dev"

missing=()
for group in "$@"; do
  for package in ${groups[$group]}; do
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing+=("$package")
  done
done
((${#missing[@]})) || exit 0

echo "Installing ${missing[*]}" >&2
as_root=()
((EUID == 0)) || as_root=(sudo)
apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
"${apt[@]}" update || echo "Going on with the package lists that could be fetched." >&2
"${apt[@]}" install --no-install-recommends "${missing[@]}" >&2

# Debian starts a system service for each of these. Sheaf only needs their programs.
declare -A services=([etcd-server]=etcd [memcached]=memcached [prometheus]=prometheus)
for package in "${missing[@]}"; do
  if [[ -n ${services[$package]:-} && -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable --now "${services[$package]}"
  fi
done
