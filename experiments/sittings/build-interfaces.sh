#!/usr/bin/env bash
# As build.sh, and also what `make time-interfaces` needs.
set -euo pipefail
here=$(dirname "$0")
scripts=$(realpath "$here/../../scripts")
"$scripts/install-packages.sh" build test java &
environment=$("$scripts/python-env.sh")
"$scripts/with-go.sh" go version
wait $!
ln -s "$environment" /tmp/v
jobs=()
for checkout in "$@"; do
  (cd "$checkout" && cmake --preset release -DSHEAF_PYTHON=ON -DSHEAF_JAVA=ON -DPython_EXECUTABLE="$environment/bin/python" &&
    ninja -C build/release sheaf sheaf-bench time_lookups _native sheaf_jar sheaf_shared -k 0) | tail -20 &
  jobs+=($!)
done
for job in "${jobs[@]}"; do wait "$job"; done
