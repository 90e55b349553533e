#!/usr/bin/env bash
# Usage: check.sh BUILD_FOLDER COMMIT. The linters, with clang-tidy on what has changed since the
# commit; the unit tests of each program that was linked since they passed; and the cluster tests
# of SQL and the life cycle.
set -uo pipefail

build=$1
cluster_tests=(tests/cluster/test_{lifecycle,sql_shapes,sql_corners,query_path}.py)

unit_tests() {
  local due=() program
  for program in "$build"/tests/*_test; do
    [ "$program.passed" -nt "$program" ] || due+=("$(basename "$program" _test)")
  done
  [ ${#due[@]} -gt 0 ] || return 0
  ctest --test-dir "$build" --output-on-failure --parallel "$(nproc)" --timeout 900 \
    --tests-regex "^($(IFS='|' && echo "${due[*]}"))\." |
    grep -Ev '^ +Start +[0-9]+:| Passed +[0-9.]+ sec$' || return
  for program in "${due[@]}"; do touch "$build/tests/${program}_test.passed"; done
}

# The cluster tests mostly wait, so they run beside the rest.
pytest --quiet --durations 3 --numprocesses ${#cluster_tests[@]} "${cluster_tests[@]}" \
  > "$build/check.log" 2>&1 &
failed=()
scripts/lint.sh "$build" "$2" || failed+=(lint)
unit_tests || failed+=("unit tests")
wait $! || failed+=("cluster tests")
cat "$build/check.log"
if [ ${#failed[@]} -gt 0 ]; then
  echo "Failed: ${failed[*]}" >&2
  exit 1
fi
