"""A catalog that restarts from old disks, together with the rest of the cluster."""

import base64
import json
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import psycopg
import pytest
from test_controller import CATALOG, NODES, assert_right, copy_disks, wait_until_settled, witnesses
from test_query_path import loaded

from harness import wait_until, watch

CONTROLLERS = [f"controller-{i}" for i in range(3)]
PUBLISHED = bytes([11 << 3, 1])  # That field of a Root, which 18 more bytes follow.


def framed(root):
    """A witness's record, as docs/internals/epochs.md gives its format."""
    printed = subprocess.check_output(Path(sys.executable).with_name("xxh3sum"), input=root)
    checksum = bytes.fromhex(printed.split()[0].removeprefix(b"XXH3_").decode())
    return b"SCROOT01" + checksum[::-1] + root


def assert_no_answer(cluster):
    with pytest.raises(psycopg.OperationalError):
        cluster.query("SET statement_timeout = '3s'; SELECT shellcube.epoch()")


def test_stale_majorities_of_catalog_and_witnesses_wait_for_every_witness(cluster, tmp_path):
    facts = loaded(cluster, 3000)
    wait_until_settled(cluster)
    restores = [copy_disks(cluster, name, tmp_path) for name in [*CATALOG[:3], "node-2"]]
    cluster.kill(*CONTROLLERS, "node-3", "node-4")
    facts.load("second", 1000)  # Only nodes 0 to 2 witness it.
    cluster.kill(*CATALOG, *NODES[:3], "gateway-0")
    for restore in restores:
        restore()

    # All of these agree on the older epoch.
    cluster.start(*CATALOG[:3], *CONTROLLERS, *NODES[2:])
    starting = cluster.spawn("start", "--name", "gateway-0")
    wait_until(lambda: cluster.status()["leader"])
    assert_no_answer(cluster)
    assert [node["state"] for node in cluster.status()["nodes"][2:]] == ["catching_up"] * 3

    cluster.start("node-0")
    assert_no_answer(cluster)
    cluster.start("node-1")
    assert starting.wait(60) == 0
    assert_right(facts)
    facts.load("third", 1000)
    assert_right(facts)


def test_other_nodes_overrule_a_catalog_and_witnesses_that_are_all_old(make_cluster, tmp_path):
    facts = loaded(cluster := make_cluster(nodes=16, disks=1), 3000)
    nodes = [node["name"] for node in wait_until_settled(cluster)["nodes"]]
    old = witnesses(cluster)
    cluster.kill(*CONTROLLERS)  # So only the load itself tells the other nodes.
    cluster.pause(*CATALOG)
    restores = [copy_disks(cluster, name, tmp_path) for name in [*CATALOG, *old]]
    facts.load("second", 3000)
    cluster.kill(*CATALOG, *nodes, "gateway-0")
    for restore in restores:
        restore()

    # All of these agree on the older epoch, so they must not serve, commit or clean up.
    cluster.start(*CATALOG, *CONTROLLERS, *old)
    starting = cluster.spawn("start", "--name", "gateway-0")
    wait_until(lambda: cluster.status()["leader"])
    assert_no_answer(cluster)
    states = {node["name"]: node["state"] for node in cluster.status()["nodes"]}
    assert [states[name] for name in old] == ["catching_up"] * len(old)

    cluster.start(*set(nodes) - set(old))
    assert starting.wait(60) == 0
    wait_until_settled(cluster)
    assert_right(facts)
    facts.load("third", 1000)
    assert_right(facts)


def test_a_catalog_member_that_the_others_left_behind_rejoins(cluster, tmp_path):
    facts = loaded(cluster, 3000)
    cluster.kill(*CONTROLLERS)
    cluster.pause(*CATALOG[:4])  # So that their copies are all of one moment.
    restores = [copy_disks(cluster, name, tmp_path) for name in CATALOG[:4]]
    facts.load("second", 1000)
    cluster.kill(*CATALOG)
    for restore in restores:
        restore()

    # With no leader about, it starts on its own data, and then misses the others' election.
    starting = cluster.spawn("start", "--name", "catalog-4")
    pid = wait_until(lambda: cluster.status()["catalog"][4]["pid"])
    wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    has_ended = watch(pid)
    cluster.pause("catalog-4")
    cluster.start(*CATALOG[:4], *CONTROLLERS)
    facts.load("third", 1000)
    cluster.resume("catalog-4")

    wait_until(has_ended, what="the member to be ended")
    starting.communicate()
    assert "have gone on without" in cluster.log("catalog-4")
    cluster.wait_until_healthy()
    cluster.kill(*CATALOG[:2])
    facts.load("fourth", 1000)
    assert_right(facts)


def ask_etcd(cluster, name, path, timeout=2, **request):
    folder = cluster.folder / "credentials"
    context = ssl.create_default_context(cafile=folder / "authority.crt")
    context.check_hostname = False
    context.verify_flags = ssl.VERIFY_DEFAULT
    context.load_cert_chain(folder / "catalog.crt", folder / "catalog.key")
    url = f"https://{cluster.member(name)['address']}/v3/{path}"
    try:
        body = json.dumps(request).encode()
        with urllib.request.urlopen(url, body, timeout, context=context) as reply:
            return json.load(reply)
    except OSError:
        return None


@pytest.mark.parametrize("megabytes", [0, 5])
def test_a_catalog_member_that_kept_one_lost_commit_rejoins(cluster, tmp_path, megabytes):
    """It has applied an entry that its log doesn't mark as committed, so it can follow them."""
    facts = loaded(cluster, 3000)
    cluster.run("down", "--name", *CONTROLLERS, "gateway-0")
    wait_until(lambda: "leases" not in ask_etcd(cluster, "catalog-4", "lease/leases", timeout=60))
    value = base64.b64encode(bytes(10**6)).decode()
    for number in range(megabytes):
        put = {"key": base64.b64encode(b"filler-%d" % number).decode(), "value": value}
        wait_until(lambda put=put: ask_etcd(cluster, "catalog-4", "kv/put", **put))
    for name in CATALOG[:4]:  # A member answers a read once it has applied all that came before.
        wait_until(lambda name=name: ask_etcd(cluster, name, "kv/range", key="AA=="))
    restores = [copy_disks(cluster, name, tmp_path) for name in CATALOG[:4]]
    key = base64.b64encode(b"lost").decode()
    assert ask_etcd(cluster, "catalog-4", "kv/put", timeout=60, key=key)
    # etcd writes what it has applied before it hashes its database.
    wait_until(lambda: ask_etcd(cluster, "catalog-4", "maintenance/hash", timeout=60))
    assert b"lost" in next(cluster.paths("catalog-4")[0].rglob("snap/db")).read_bytes()
    cluster.kill(*CATALOG)
    for restore in restores:
        restore()

    cluster.run("start", "--wait", 0, "--name", "catalog-4")
    pid = wait_until(lambda: cluster.status()["catalog"][4]["pid"])
    wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    cluster.pause("catalog-4")
    cluster.start(*CATALOG[:4])
    cluster.resume("catalog-4")
    cluster.up()

    def agrees():
        reply = ask_etcd(cluster, "catalog-4", "kv/range", key=key)
        return reply and "kvs" not in reply

    wait_until(agrees, 30, "the member to forget the lost key")
    cluster.wait_until_healthy()
    facts.load("second", 1000)
    assert_right(facts)


def test_a_version_that_the_catalog_lost_half_published_never_returns(make_cluster, tmp_path):
    facts = loaded(cluster := make_cluster(nodes=7, disks=1), 3000)
    nodes = [node["name"] for node in wait_until_settled(cluster)["nodes"]]
    cluster.kill(*CONTROLLERS)
    restores = {name: copy_disks(cluster, name, tmp_path) for name in [*CATALOG, *nodes]}
    records = {name: cluster.paths(name)[0] / "witness" for name in nodes}
    earlier = b"".join(record.read_bytes() for record in records.values())
    kept = list(facts.rows)
    facts.load("lost", 1000)
    facts.rows = kept

    def has_heard(name):
        """A load needn't tell the two slowest nodes. The epoch's id follows that field."""
        stored = records[name].read_bytes()
        return stored[-20:-18] == PUBLISHED and stored[-17:-9] not in earlier

    # As if the power had failed when only one node had heard of that commit.
    hearer = wait_until(lambda: next(filter(has_heard, nodes), None))
    record = records[hearer]
    del restores[hearer]
    cluster.kill(*CATALOG, *nodes, "gateway-0")
    lost_root = framed(record.read_bytes()[16:-20] + record.read_bytes()[-18:])
    record.write_bytes(lost_root)
    for restore in restores.values():
        restore()

    cluster.start(*restores)
    facts.load("second", 2000)
    assert record.read_bytes() == lost_root
    cluster.start(hearer)
    wait_until(lambda: record.read_bytes() != lost_root, 10)
    cluster.start("gateway-0")
    assert_right(facts)


def test_two_witnesses_that_never_return_from_a_stop_can_be_abandoned(cluster):
    facts = loaded(cluster, 3000)
    cluster.kill("node-4")
    assert "can do without" in cluster.refusal("node remove", "--lost-witnesses", "node-4")
    cluster.kill(*NODES[:4])
    cluster.start(*NODES[:3])
    assert_no_answer(cluster)
    cluster.run("node remove", "--lost-witnesses", *NODES[3:])
    assert_right(facts)
    facts.load("second", 1000)
    assert_right(facts)


def test_a_late_clean_up_spares_a_batch_loaded_after_the_catalog_went_back(cluster, tmp_path):
    """The catalog loses no commit, only revisions. So new changes get ids below an old horizon."""
    facts = loaded(cluster, 3000)
    leader = wait_until_settled(cluster)["leader"]
    cluster.kill(*set(CONTROLLERS) - {leader})
    cluster.pause(*CATALOG)
    restores = [copy_disks(cluster, name, tmp_path) for name in CATALOG]
    # The leader spends nearly all its time between reading the horizon and sending the orders.
    for _ in range(10):
        for _ in range(30):
            ask_etcd(cluster, "catalog-0", "kv/put", key=base64.b64encode(b"other").decode())
        time.sleep(0.5)
    cluster.pause(leader)
    cluster.kill(*CATALOG)
    for restore in restores:
        restore()
    cluster.start(*CATALOG)
    facts.load("second", 1000)
    assert_right(facts)

    cluster.resume(leader)
    time.sleep(6)  # Longer than that wait.
    assert_right(facts)
    wait_until_settled(cluster)
    assert_right(facts)
