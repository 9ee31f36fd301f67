#!/usr/bin/env bash
# Runs a command with the programs of environment.yml first on PATH.
set -euo pipefail

prefix=$("$(dirname "$0")/python-env.sh")
PATH=$prefix/bin:$PATH exec "$@"
