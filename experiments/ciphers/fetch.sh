#!/usr/bin/env bash
# Unpacks newer libraries into FOLDER, from Debian's later releases and conda-forge, and builds libraries.cc there. It installs nothing.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
mkdir -p "$1"/{lists,cache/archives}/partial
cd "$1"
mirror=$(sed -n 's/^URIs: \(.*debian\)$/\1/p' /etc/apt/sources.list.d/debian.sources)
for suite in trixie sid; do echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main"; done >sources.list
apt=(apt-get -qq -o "Dir::Etc::sourcelist=$PWD/sources.list" -o Dir::Etc::sourceparts=- -o "Dir::State::lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
"${apt[@]}" update
"${apt[@]}" download libipsec-mb2/sid libippcp12 libippcp11
dpkg -x libippcp11_*.deb trixie
dpkg -x libippcp12_*.deb sid
dpkg -x libipsec-mb2_*.deb sid
[[ -d conda ]] || micromamba create -q -y -p "$PWD/conda" -c conda-forge openssl=4.0 libgcrypt-lib=1.12
g++ -std=c++20 -O2 "$here/libraries.cc" -o libraries
