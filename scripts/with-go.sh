#!/usr/bin/env bash
# Runs a command with the Go of go/toolchain.yml first on PATH. It uses the system's C compiler, and no network.
set -euo pipefail

here=$(dirname "$0")
prefix=$("$here/python-env.sh" "$here/../go/toolchain.yml")
PATH=$prefix/bin:$PATH CC=cc CXX=c++ GOPROXY=off GOTOOLCHAIN=local exec "$@"
