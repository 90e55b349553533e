# Sourced by .ci/run. Each step has a log of its own, so that steps can run side by side. However
# the run ends, its last lines name the steps that didn't pass, and what failed in them.

logs=${1:?a folder for the logs}
rm -rf "$logs"
mkdir -p "$logs"

# What ninja, ctest and pytest print while all is well.
progress='^\[[0-9]+/[0-9]+\] |^ +Start +[0-9]+: | Passed +[0-9.]+ sec$|^[.sx]+ +\[ *[0-9]+%\]$'
totals='^[0-9]+% tests passed|^(=+ )?[0-9]+ (passed|failed).* in [0-9.]+s'
# How pytest, ninja, ctest, a compiler or linter, a sanitizer and our own scripts name a failure.
failures='^(FAILED|ERROR)[ :]|^\s+[0-9]+ - \S+ \(|^\S+:[0-9]+(:[0-9]+)?: (fatal )?error: '
failures+='|^SUMMARY: \w+Sanitizer|: runtime error: |^Failed: '

# step NAME COMMAND... Fails if the command does. The name's mark stays until it has passed.
step() {
  local name=$1 began=$SECONDS
  touch "$logs/$name.failed"
  if "${@:2}" > "$logs/$name.log" 2>&1; then
    rm "$logs/$name.failed"
    echo "== $name passed in $((SECONDS - began)) s"
    grep -aE "$totals" "$logs/$name.log" || true
  else
    echo "== $name FAILED after $((SECONDS - began)) s"
    return 1
  fi
}

# From the longest to the shortest, since a reader may be shown only the end.
report() {
  local status=$? failed=() mark name
  for mark in "$logs"/*.failed; do
    [ ! -e "$mark" ] || failed+=("$(basename "$mark" .failed)")
  done
  [ ${#failed[@]} -gt 0 ] || exit $status

  set +e
  for name in "${failed[@]}"; do
    echo "== The log of $name"
    grep -avE "$progress" "$logs/$name.log"
  done
  for name in "${failed[@]}"; do
    echo "== The end of the log of $name"
    grep -avE "$progress" "$logs/$name.log" | tail -n 20 | cut -c 1-240
  done
  for name in "${failed[@]}"; do
    echo "== What failed in $name"
    grep -aE "$failures" "$logs/$name.log" | head -n 20 | cut -c 1-240
  done
  echo "Failed: ${failed[*]}"
  exit 1
}
trap report EXIT
trap 'exit 1' INT TERM
