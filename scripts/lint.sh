#!/usr/bin/env bash
# Runs every linter, also after one has failed. `make lint` prepares what they need.
# Usage: lint.sh JOBS
set -uo pipefail
cd "$(dirname "$0")/.." || exit
jobs=$1
failed=()

# check 'PATTERN...' COMMAND...: runs the command on the tracked files that match.
check() {
  local patterns
  read -ra patterns <<<"$1"
  shift
  echo "== $1"
  git ls-files -z -- "${patterns[@]}" | xargs -0 "$@" || failed+=("$1")
}

check '*.c *.cc *.h *.java' clang-format-19 --dry-run -Werror
check '*.sh .ci/run deploy/debian/p*' shellcheck
check '*.py *.pyi' ruff check --quiet
check '*.py *.pyi' ruff format --quiet --diff
check '*.py' mypy
check '*.go' scripts/with-go.sh gofmt -d
check '*.h *.cc :!experiments :!examples :!*test*' scripts/duplicate-types.awk
check 'src/*.h src/*.cc :!src/*test*' scripts/check-layers.awk

echo "== go vet"
PKG_CONFIG_PATH=$PWD/build/lint CGO_CPPFLAGS=-I$PWD/include scripts/with-go.sh go -C go vet || failed+=("go vet")

# Every source file that CMake builds, but not those that it generates.
echo "== clang-tidy-19"
run-clang-tidy-19 -quiet -j "$jobs" -p build/lint "^$PWD/(src|bench|tests|python|java|examples|experiments)/" 2>&1 |
  sed -E '/^\[ *[0-9]+\/[0-9]+\]|^[0-9]+ warnings? generated|^$/d' || failed+=(clang-tidy-19)

if ((${#failed[@]})); then
  echo "Failed: ${failed[*]}" >&2
  exit 1
fi
