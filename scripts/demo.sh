#!/bin/sh
# Usage: demo.sh BIN FOLDER. Running it again reuses the cluster, its facts and the explorer.
set -eu

shellcube="$1/shellcube"
facts="$2/facts"
explorer="$2/explorer"
export SHELLCUBE_CLUSTER="$2/cluster"

step() { printf '\n== %s\n' "$1"; }
ask() {
  step "$1"
  printf '%s\n' "$2"
  "$shellcube" sql --pset=pager=off -c '\timing on' -c "$2" --quiet
}

step "Starting five nodes, five catalog members, three controllers and a gateway"
"$shellcube" up

step "Loading 200,000 made-up visits with 140 dimensions"
"$1/shellcube-generate" --out "$facts" --rows 200000 > /dev/null
cat "$(dirname "$0")/demo-dictionary.toml" >> "$facts/schema.toml"
# The table of an earlier version's demo has another dictionary.
"$shellcube" alter "$facts/schema.toml" > /dev/null 2>&1 || "$shellcube" create "$facts/schema.toml"
"$shellcube" load --table visits --batch history "$facts"/history-*.parquet

ask "Visits and people, rolled up by year" \
"SELECT visit_year, count(*) AS visits, count(DISTINCT participant_id) AS people, sum(cost) AS cost
FROM visits WHERE visit_year >= 2023 GROUP BY ROLLUP (visit_year) ORDER BY 1"

ask "A drill-down: the busiest clinics for women" \
"SELECT region, clinic, count(*) AS visits, round(avg(cost), 2) AS mean_cost
FROM visits WHERE sex = 'F' GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5"

ask "A cohort across visits: people seen in 2024 and never since" \
"SELECT sex, count(DISTINCT participant_id) AS people FROM visits
WHERE visit_year = 2024
  AND participant_id NOT IN (SELECT participant_id FROM visits WHERE visit_year > 2024)
GROUP BY 1 ORDER BY 1"

[ -s "$explorer.password" ] || (umask 077 && "$shellcube" user add demo > "$explorer.password")
"$shellcube" grant --user demo --table visits > /dev/null
if ! grep -qs shellcube-explorer "/proc/$(cat "$explorer.pid" 2> /dev/null)/cmdline"; then
  : > "$explorer.log"
  nohup "$shellcube" explore < /dev/null > "$explorer.log" 2>&1 &
  echo $! > "$explorer.pid"
  while [ ! -s "$explorer.log" ] && kill -0 $!; do sleep 0.1; done
fi
address=$(grep -o 'http://.*' "$explorer.log") || { cat "$explorer.log" >&2; exit 1; }

step "The cluster and the explorer are still running"
cat <<END
Explore:  $address    (user demo, password $(cat "$explorer.password"))
Connect:  $shellcube sql --cluster $SHELLCUBE_CLUSTER
Look:     $shellcube status --cluster $SHELLCUBE_CLUSTER    (--json gives a URL for other clients)
Stop:     $shellcube down --cluster $SHELLCUBE_CLUSTER; kill $(cat "$explorer.pid")
END
