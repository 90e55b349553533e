#!/bin/bash
# Runs as root at each of the guest's three boots: installs the units as the manual says,
# and checks them through crashes, restarts, a reset and a shutdown.
set -Eeuo pipefail
export SHELLCUBE_CLUSTER=/var/lib/shellcube
cd /root

fail() {
  echo "FAILED: $1"
  shellcube status || true
  journalctl --no-pager --lines 60 --unit 'shellcube@*'
  exit 1
}
trap 'fail "line $LINENO: $BASH_COMMAND"' ERR
passed() { echo "ok, at $SECONDS s: $1"; }
eventually() {
  for _ in $(seq 300); do
    "$@" > /dev/null 2>&1 && return
    sleep 1
  done
  fail "waited for: $*"
}
property() { systemctl show --value --property "$2" "shellcube@$1"; }
members() { shellcube units | sed 's/shellcube@\(.*\)\.service/\1/'; }
healthy() { eventually shellcube status --check; }
none_runs() { ! pgrep --uid shellcube; }

TOTALS='SELECT count(*), count(DISTINCT participant_id), sum(cost) FROM visits'
answers() { [ "$(shellcube sql -Atc "$TOTALS")" = "$(($1 * 3000))|1000|$(($1 * 3750)).00" ]; }
load() { shellcube load --table visits --batch "$1" --again facts.csv 2>&1 | cat; }

# Every query on gateway-0 must get the right answer while the command runs.
under_queries() {
  touch querying
  {
    echo 'SET shellcube.result_cache = off;'
    while [ -e querying ]; do
      echo "$TOTALS;"
      sleep 0.1
    done
  } | shellcube sql --gateway gateway-0 -qAt > answers.txt &
  "$@"
  rm querying
  wait $!
  [ "$(sort -u answers.txt)" = '3000|1000|3750.00' ]
  passed "$1, under $(wc -l < answers.txt) queries"
}

install_units() {
  printf '%s\n' 'store1 node node node node' 'store1 gateway gateway' > hosts.txt
  shellcube init hosts.txt
  useradd --system shellcube && chown -R shellcube: /var/lib/shellcube
  cp /usr/local/lib/shellcube/share/shellcube/systemd/* /etc/systemd/system/
  # shellcheck disable=SC2046
  systemctl --quiet enable --now shellcube.target $(shellcube units)
  shellcube wait --wait 600
  healthy

  printf '%s\n' 'table = "visits"' 'entity = "participant_id bigint"' \
    'measures = ["cost numeric(12,2)"]' '[dimensions]' 'geography = ["region text"]' > visits.toml
  {
    echo participant_id,region,cost
    for i in $(seq 0 2999); do echo "$((i / 3)),r$((i % 4)),1.25"; done
  } > facts.csv
  shellcube create visits.toml
  load first
  answers 1
  passed "$(members | wc -l) units start, load and answer"
}

check_confinement() {
  for pid in $(pgrep --uid shellcube); do
    [ -e "/proc/$pid/status" ] || continue
    [ "$(grep -cE '^(NoNewPrivs:\s1|Seccomp:\s2|CapBnd:\s0+)$' "/proc/$pid/status")" = 3 ]
  done
  pid=$(property gateway-0 MainPID)
  grep -Eq '^Max core file size +0 +0' "/proc/$pid/limits"
  for path in /usr/local/probe /etc/probe /home/probe; do
    if nsenter --mount --target "$pid" touch $path 2> /dev/null; then fail "$path is writable"; fi
  done
  journalctl --output cat --unit shellcube@node-0 | grep -c '^{"time":.*"member":"node-0"' > /dev/null
  passed "confined; $(systemd-analyze security shellcube@node-0 | grep -o 'Overall.*: [0-9.]*')"
}

crash_each_role() {
  for name in node-1 controller-0 catalog-2 gateway-1; do
    kill -KILL "$(property $name MainPID)"
    shellcube wait --name $name
    [ "$(property $name NRestarts)" -ge 1 ]
    healthy
  done
}

restart_by_systemctl() {
  for name in $(members | grep -v gateway-0); do
    systemctl restart "shellcube@$name" && shellcube wait --name "$name"
    healthy
  done
}

restart_by_shellcube() {
  before=$(property node-2 MainPID)
  runuser -u shellcube -- shellcube restart --name node-2 catalog-0 controller-1 gateway-1
  [ "$(property node-2 MainPID)" != "$before" ]
  # Whatever serves is systemd's process, and not one that the command started.
  [ "$(pgrep --uid shellcube --full -- '--name node-2')" = "$(property node-2 MainPID)" ]
  healthy
}

check_root_as_operator() {
  if shellcube down 2> refusal.txt; then fail "down stopped members that systemd starts again"; fi
  grep -q 'systemctl stop' refusal.txt
  shellcube renew
  shellcube rekey --at-once
  [ -z "$(find "$SHELLCUBE_CLUSTER" ! -user shellcube)" ]
  systemctl restart shellcube.target
  shellcube wait --wait 600
  healthy
  answers 1
  passed "commands run as root leave the folder to its owner"
}

check_memory_limit() {
  systemctl set-property --runtime shellcube@node-3 MemoryMax=512M
  systemctl restart shellcube@node-3 && shellcube wait --name node-3
  # Half of it, shared among the host's four nodes.
  journalctl --output cat --unit shellcube@node-3 | grep -c ' 64 MiB' > /dev/null
  passed "a node keeps to its unit's MemoryMax"
}

check_clean_stop() {
  began=$SECONDS
  systemctl stop shellcube.target
  eventually none_runs
  for name in $(members); do [ "$(property "$name" Result)" = success ]; done
  [ ! -e "$SHELLCUBE_CLUSTER/data/gateway-0/postgres/postmaster.pid" ]
  passed "a clean stop, in $((SECONDS - began)) s"
  systemctl start shellcube.target
  healthy
}

echo >> boots
case $(wc -l < boots) in
  1)
    install_units
    check_confinement
    under_queries crash_each_role
    under_queries restart_by_systemctl
    under_queries restart_by_shellcube
    check_root_as_operator
    check_memory_limit
    check_clean_stop
    sync
    load second
    echo b > /proc/sysrq-trigger
    ;;
  2)
    healthy
    answers 2
    passed "a start at boot, after a reset just past a batch's acknowledgement"
    load third
    systemctl reboot
    sleep infinity
    ;;
  3)
    healthy
    answers 3
    ended=$(journalctl --boot -1 --output cat --unit 'shellcube@*')
    if grep -E 'timed out|Failed with result' <<< "$ended"; then fail "the shutdown was not clean"; fi
    passed "a start at boot, after a clean shutdown"
    echo "All checks passed."
    ;;
esac
