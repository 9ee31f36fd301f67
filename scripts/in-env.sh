#!/usr/bin/env bash
# Runs a command with the programs of environment.yml first on PATH, and SHEAF_ENV naming their folder.
set -euo pipefail

SHEAF_ENV=$("$(dirname "$0")/python-env.sh")
export SHEAF_ENV PATH=$SHEAF_ENV/bin:$PATH
exec "$@"
