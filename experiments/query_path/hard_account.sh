#!/bin/sh
# Usage: hard_account.sh BIN FOLDER ROWS. Loads a new cluster of five nodes in FOLDER, and accounts
# for its cores under the hard mix, its plain classes, and its large results.
set -eu

bin=$(realpath "$1")
account="$(dirname "$(realpath "$0")")/account.py"
rows=$3
mkdir -p "$2"
cd "$2"
[ -d facts ] || "$bin/shellcube-generate" --out facts --rows "$rows" > /dev/null
trap '"$bin/shellcube" down --cluster cluster; rm -rf cluster' EXIT
{
  "$bin/shellcube" up --cluster cluster --nodes 5
  "$bin/shellcube" create --cluster cluster facts/schema.toml
  "$bin/shellcube" load --cluster cluster --table visits --batch history facts/*.parquet
} > /dev/null 2>&1
for classes in "" "--class dashboard,drill_down,cohort,across_visits,ad_hoc" "--class wide_groups"; do
  # shellcheck disable=SC2086
  python3 "$account" "$bin" cluster 5 --mix hard --rows "$rows" $classes
done
