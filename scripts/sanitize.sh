#!/bin/sh
# Usage: sanitize.sh SANITIZER [PYTEST_ARGUMENT...]
# Runs the unit tests, and by default the cluster's life cycle and SQL, in a build of their own.
# PHASE=busy leaves out the unit tests, which need a quiet machine, and PHASE=quiet runs only those.
set -eu

sanitizer=$1
shift
if [ $# -eq 0 ]; then
  set -- tests/cluster/test_lifecycle.py tests/cluster/test_sql_shapes.py
  # These have threads that share a slice's sets, a scan's queues and an exchange's pieces.
  [ "$sanitizer" != thread ] || set -- "$@" tests/cluster/test_participant_sets.py \
    tests/cluster/test_many_groups.py \
    tests/cluster/test_shares.py::test_shares_survive_paused_and_lost_nodes
fi
folder="build-${sanitizer%%,*}"
nice scripts/build.sh "$folder" all -DSHELLCUBE_SANITIZER="$sanitizer" \
  -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG'

# A member's report would be lost in its log, so all of them go to one place.
reports="$PWD/$folder/reports"
rm -rf "$reports"
mkdir -m 777 "$reports"  # PostgreSQL may run under another account.
# Protobuf's packaged half doesn't mark which parts of its containers and arenas are in use.
export ASAN_OPTIONS="log_path='$reports/address':allow_user_poisoning=0:detect_container_overflow=0"
export UBSAN_OPTIONS="log_path='$reports/undefined':print_stacktrace=1"
export TSAN_OPTIONS="log_path='$reports/thread':suppressions='$PWD/tests/thread-sanitizer.supp'"
# A catalog member's promoter is a fork that starts threads, which the sanitizer forbids by default.
TSAN_OPTIONS="$TSAN_OPTIONS:die_after_fork=0"
# The sanitizers can't see into Arrow's own allocator.
export ARROW_DEFAULT_MEMORY_POOL=system

if [ "$sanitizer" = thread ]; then
  # PostgreSQL has one thread, so it gets the ordinary extension.
  mkdir -p "$folder/lib"
  cp --remove-destination "$SHELLCUBE_BIN/../lib/shellcube.so" "$folder/lib"
else
  # PostgreSQL frees nothing at exit, and measures its stack by the addresses of locals.
  export SHELLCUBE_POSTGRES_ASAN_OPTIONS="$ASAN_OPTIONS:detect_leaks=0:detect_stack_use_after_return=0"
  export SHELLCUBE_POSTGRES_UBSAN_OPTIONS="$UBSAN_OPTIONS"
  export SHELLCUBE_POSTGRES_LD_PRELOAD="$ENVIRONMENT/lib/libasan.so $ENVIRONMENT/lib/libstdc++.so"
fi
cp -R "$SHELLCUBE_BIN/../share/explorer" "$folder/share"
export SHELLCUBE_BIN="$PWD/$folder/bin"

# The run is kept short: fewer cases for each property, and none of the one-threaded simulations.
export RC_PARAMS="max_success=15 $RC_PARAMS"
skipped=Simulation
[ "$sanitizer" != thread ] || skipped="Simulation|Fuzz|Targets/|^query|^fragment"

# Many run several nodes, which give each other up after three silent seconds, in any build.
unit_tests() {
  ctest --test-dir "$folder" --output-on-failure --parallel $((($(nproc) + 1) / 2)) --timeout 900 \
    --no-tests=error "$@"
}
status=0
finish() {
  for report in "$reports"/*; do
    [ -f "$report" ] || continue
    head -n 100 "$report"
    echo "Failed: $report: $(grep -m 1 -E '^SUMMARY: |runtime error: ' "$report")"
    status=1
  done
  exit $status
}

if [ "${PHASE:-}" != busy ]; then
  unit_tests --exclude-regex "$skipped|$QUIET_UNITS" || status=1
  if [ "$sanitizer" = thread ]; then
    # The query code's other unit tests have one thread.
    unit_tests --tests-regex '^query.*(Cells|ManyGroups|MergePartitions)' || status=1
  fi
  unit_tests --tests-regex "$QUIET_UNITS" || status=1
fi
[ "${PHASE:-}" = quiet ] || pytest --numprocesses auto "$@" || status=1
finish
