"""Two catalog servers come back with nothing, while the others have no quorum."""

import contextlib
import shutil
import ssl
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path

import pytest
from test_controller import CATALOG, copy_disks
from test_old_catalog import ask_etcd

from backed_up import load, people
from harness import wait_until
from held_up import held_up, needs_strace
from points import command_of, point

BLANK, KEPT = CATALOG[:2], CATALOG[2:]


def answers_peers(cluster, name):
    members = tomllib.loads((cluster.folder / "cluster.toml").read_text())["member"]
    own = [one for one in members if one["role"] == "catalog"][CATALOG.index(name)]
    folder = cluster.folder / "credentials"
    context = ssl.create_default_context(cafile=folder / "authority.crt")
    context.check_hostname, context.verify_flags = False, ssl.VERIFY_DEFAULT
    context.load_cert_chain(folder / "catalog.crt", folder / "catalog.key")
    url = f"https://{own['host']}:{own['peer_port']}/members"
    with contextlib.suppress(OSError), urllib.request.urlopen(url, None, 2, context=context) as got:
        return got.read()


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1)
    cluster.wait_until_healthy()
    return cluster


def assert_recovers(cluster):
    cluster.wait_until_healthy()
    load(cluster, "visits", "two", 2)
    assert people(cluster, "visits") == [1, 2]


def test_new_hosts_that_start_first_need_no_second_start(cluster):
    for name in BLANK:  # Each then has another id than a founder's.
        cluster.restart(name)
        cluster.wait_until_healthy()
    cluster.run("down", "--name", *CATALOG)
    for name in BLANK:
        shutil.rmtree(cluster.folder / "data" / name)
        (cluster.folder / "run" / f"{name}.started").unlink()
    cluster.run("start", "--wait", 0, "--name", *BLANK)
    wait_until(lambda: all(answers_peers(cluster, name) for name in BLANK))
    cluster.run("start", "--wait", 0, "--name", *KEPT)
    assert_recovers(cluster)


def test_two_disks_are_lost_while_a_third_server_is_between_seats(cluster):
    third = wait_until(lambda: ask_etcd(cluster, KEPT[0], "maintenance/status"))["header"]
    cluster.kill(KEPT[0])

    def has_left():  # As it does itself when it restarts.
        ask_etcd(cluster, KEPT[1], "cluster/member/remove", ID=third["member_id"])
        lists = [answers_peers(cluster, name) for name in KEPT[1:]]
        return all(one and third["member_id"].encode() not in one for one in lists)

    wait_until(has_left)
    cluster.kill(*BLANK)
    for names in BLANK, KEPT[:1]:
        cluster.wipe(*names)
        cluster.run("start", "--wait", 0, "--name", *names)
    assert_recovers(cluster)


@needs_strace
def test_a_server_starts_again_if_the_seats_change_as_it_joins(cluster):
    joiner, leaver = BLANK
    etcd = Path(f"/proc/{cluster.pid(joiner)}/cmdline").read_text().split("\0")[0]
    seat = wait_until(lambda: ask_etcd(cluster, leaver, "maintenance/status"))["header"][
        "member_id"
    ]

    def has_left():
        ask_etcd(cluster, KEPT[0], "cluster/member/remove", ID=seat)
        lists = [answers_peers(cluster, name) for name in KEPT]
        return all(one and seat.encode() not in one for one in lists)

    cluster.kill(joiner)
    start = cluster.command("start", "--wait", 0, "--name", joiner)
    gated = "sh", "-c", 'read go; exec "$@"', "-", *start
    with (
        subprocess.Popen(gated, stdin=subprocess.PIPE) as starter,
        held_up(starter.pid, "execve", [etcd]) as trace,
    ):
        starter.stdin.close()
        wait_until(lambda: "execve(" in trace())
        cluster.kill(leaver)
        wait_until(has_left)
    wait_until(lambda: "member count is unequal" in cluster.log(joiner))
    cluster.run("start", "--wait", 0, "--name", leaver)
    assert_recovers(cluster)


def test_a_server_starts_again_if_the_others_fall_silent_as_it_joins(cluster):
    joiner, *others = CATALOG
    cluster.kill(joiner)
    cluster.wipe(joiner)  # So it can only join.
    with point("catalog.entered") as entered:
        cluster.run("start", "--wait", 0, "--name", joiner)
        entered.reached()
        cluster.kill(*others)
    wait_until(lambda: "cannot fetch cluster info" in cluster.log(joiner))
    cluster.run("start", "--wait", 0, "--name", *others)
    assert_recovers(cluster)


def test_a_server_starts_again_if_those_that_turn_it_away_are_slow(cluster, tmp_path):
    old, *others = CATALOG
    seat = wait_until(lambda: ask_etcd(cluster, old, "maintenance/status"))["header"]["member_id"]

    def has_forgotten(name):
        return seat.encode() not in (answers_peers(cluster, name) or seat.encode())

    restore = copy_disks(cluster, old, tmp_path)
    cluster.restart(old)
    wait_until(lambda: all(has_forgotten(name) for name in others))
    cluster.kill(*CATALOG)
    restore()
    with point("catalog.entered") as entered:
        cluster.run("start", "--wait", 0, "--name", old)
        held = entered.reached()
        entered.hold_no_more()
        cluster.start(*others)
        with point("catalog.ended", when=lambda pid: old in command_of(pid)) as ended:
            held.go()
            ended.reached()
            cluster.pause(*others)
    time.sleep(3)  # The fault: each answers this late.
    cluster.resume(*others)
    assert_recovers(cluster)
