"""Whole stops after which disks are empty or old, and members start late and in any order."""

import random
import shutil
import socket
import tomllib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from test_controller import CATALOG, assert_right, copy_disks, wait_until_settled
from test_query_path import BY_REGION, loaded

from harness import wait_until
from rivals import choose, rivals

CONTROLLERS = [f"controller-{i}" for i in range(3)]
EPOCH = "SELECT shellcube.epoch()"


def nodes(*numbers):
    return [f"node-{number}" for number in numbers]


def running(cluster):
    status = cluster.status()
    roles = ("nodes", "catalog", "controllers", "gateways")
    return [member["name"] for role in roles for member in status[role] if member["pid"]]


def launch(cluster, *names):
    """Starts members that may not be able to serve yet."""
    cluster.run("start", "--wait", 0, "--name", *names)


def make_new_machine(cluster, name):
    cluster.wipe(name)
    (cluster.folder / "run" / f"{name}.started").unlink(missing_ok=True)


def answers_peers(cluster, name):
    members = tomllib.loads((cluster.folder / "cluster.toml").read_text())["member"]
    [port] = [m["peer_port"] for m in members if f"{m['role']}-{m['id']}" == name]
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def epoch_served(cluster, gateway=0):
    try:
        with cluster.connect(gateway, options="-c statement_timeout=1s") as connection:
            return connection.execute(EPOCH).fetchone()[0]
    except psycopg.OperationalError:
        return None


def wait_for_problem(cluster, text, least_epoch):
    """Returns the problem of `status` that has `text`. No older epoch may show meanwhile."""

    def found():
        status = cluster.status()
        served = epoch_served(cluster)
        assert served is None or served >= least_epoch, status
        return next((problem for problem in status["problems"] if text in problem), None)

    return wait_until(found, what=text)


def assert_recovers(facts, epoch):
    cluster = facts.cluster
    cluster.up()
    assert cluster.query(EPOCH) == [(epoch,)]
    cluster.wait_until_healthy()
    assert_right(facts)
    facts.load("afterwards", 1000)
    assert_right(facts)


def load_unseen(facts, *behind):
    """Loads a batch while `behind` are down, stops everything, and returns the batch's epoch."""
    cluster = facts.cluster
    cluster.kill(*behind)
    facts.load("second", 1000)
    [(epoch,)] = cluster.query(EPOCH)
    cluster.kill(*running(cluster))
    return epoch


@pytest.mark.parametrize("catalog_disk", ["new", "old"])
def test_two_empty_nodes_and_two_behind_wait_for_the_intact_ones(
    make_cluster, tmp_path, catalog_disk
):
    facts = loaded(cluster := make_cluster(nodes=7, disks=1), 3000)
    wait_until_settled(cluster)
    restore = copy_disks(cluster, "catalog-2", tmp_path)
    epoch = load_unseen(facts, *nodes(0, 1), *CATALOG[:2])
    cluster.wipe(*nodes(2, 3))
    restore() if catalog_disk == "old" else make_new_machine(cluster, "catalog-2")

    launch(cluster, "catalog-2")
    wait_until(lambda: answers_peers(cluster, "catalog-2"))
    launch(cluster, *nodes(0, 1, 2, 3), *CATALOG[:2], *CONTROLLERS, "gateway-0")
    wait_until(lambda: cluster.status()["leader"])
    problem = wait_for_problem(cluster, "needs the witnesses node-4, node-5, node-6", epoch)
    assert "7 of the 7 must answer" in problem
    assert cluster.status()["epoch"] is None
    assert epoch_served(cluster) is None

    cluster.start(*nodes(4, 5, 6))
    wait_until(lambda: "can't be confirmed" not in str(cluster.status()["problems"]))
    assert epoch_served(cluster) in (None, epoch)
    assert_recovers(facts, epoch)


def test_two_empty_disks_are_no_proof_that_a_third_is_not_old(make_cluster):
    """Only the records are lost, since three whole disks would take some shards with them."""
    facts = loaded(cluster := make_cluster(nodes=7, disks=1), 3000)
    wait_until_settled(cluster)
    old, *emptied = (cluster.paths(name)[0] / "witness" for name in nodes(2, 3, 4))
    earlier = old.read_bytes()
    epoch = load_unseen(facts, *nodes(0, 1))
    old.write_bytes(earlier)
    for record in emptied:
        record.unlink()

    cluster.start(*nodes(0, 1, 2, 3, 4))
    assert "up" not in [node["state"] for node in cluster.status()["nodes"]]
    launch(cluster, "gateway-0")
    wait_for_problem(cluster, "needs the witnesses node-5, node-6", epoch)
    assert epoch_served(cluster) is None
    assert_recovers(facts, epoch)


@pytest.mark.parametrize("count", [3, 4])
def test_a_small_cluster_keeps_a_batch_with_two_old_nodes_and_an_old_catalog(
    make_cluster, tmp_path, count
):
    facts = loaded(cluster := make_cluster(nodes=count, disks=1), 3000)
    wait_until_settled(cluster)
    restores = [copy_disks(cluster, name, tmp_path) for name in ["node-1", "catalog-2"]]
    behind = nodes(0) if count == 4 else []
    epoch = load_unseen(facts, *behind, *CATALOG[:2])
    for restore in restores:
        restore()
    cluster.wipe("node-2")
    last = "node-3" if count == 4 else "node-0"

    early = set(nodes(*range(count))) - {last}
    launch(cluster, *early, *CATALOG[:3], *CONTROLLERS, "gateway-0")
    wait_until(lambda: cluster.status()["leader"])
    wait_for_problem(cluster, f"needs the witnesses {last},", epoch)
    assert epoch_served(cluster) is None
    assert_recovers(facts, epoch)


@pytest.mark.parametrize(("count", "seed"), [(5, 1), (6, 2), (7, 3), (9, 4)])
def test_no_order_of_starts_serves_an_older_epoch(make_cluster, tmp_path, count, seed):
    draw = random.Random(seed)
    facts = loaded(cluster := make_cluster(nodes=count, disks=1), 3000)
    status = wait_until_settled(cluster)
    everyone = [node["name"] for node in status["nodes"]]
    chosen = draw.sample([node["name"] for node in status["nodes"] if node["witness"]], 4)
    catalog = draw.sample(CATALOG, 4)
    restores = [copy_disks(cluster, name, tmp_path) for name in [*chosen[2:], *catalog[2:]]]
    epoch = load_unseen(facts, *chosen[:2], *catalog[:2])
    for restore in restores:
        restore()
    cluster.wipe(chosen[2 + seed % 2])

    # Those that know nothing of the batch come first.
    misled = [*chosen, *catalog, "controller-0", "gateway-0"]
    for name in draw.sample(misled, len(misled)):
        launch(cluster, name)
    wait_until(lambda: cluster.status()["leader"])
    wait_for_problem(cluster, "needs the witnesses", epoch)
    for name in draw.sample(sorted(set(everyone) - set(chosen)), count - 4):
        assert epoch_served(cluster) in (None, epoch)
        cluster.start(name)
    assert_recovers(facts, epoch)


def test_seven_nodes_recover_from_a_whole_stop_without_two_of_them_or_the_catalog(make_cluster):
    facts = loaded(cluster := make_cluster(nodes=7, disks=1), 3000)
    cluster.kill(*running(cluster))
    cluster.start(*nodes(2, 3, 4, 5, 6), "gateway-0")
    assert_right(facts)


def holders_of_newest(cluster, kind):
    """The nodes that have the last file of that ShardKind to be written."""
    tags = [
        (int(path.name.rpartition("-")[2], 16), node["name"])
        for node in cluster.status()["nodes"]
        for disk in cluster.paths(node["name"])
        for path in disk.glob("files-v1/*")
        if not path.suffix and path.name.split("-")[1] == str(kind)
    ]
    return [name for tag, name in tags if tag == max(tags)[0]]


def test_three_empty_witnesses_never_vote_until_an_operator_accepts_the_loss(cluster):
    facts = loaded(cluster, 3000)
    wait_until_settled(cluster)
    # The two that are left must have the state and the dictionary, or only a backup could help.
    with_state = holders_of_newest(cluster, 0)[0]
    behind = {with_state, min(set(holders_of_newest(cluster, 3)) - {with_state})}
    emptied = sorted(set(nodes(*range(5))) - behind)
    epoch = load_unseen(facts, *behind)
    cluster.wipe(*emptied)

    cluster.start(*nodes(*range(5)))
    launch(cluster, "gateway-0")
    wait_for_problem(cluster, f"{', '.join(emptied)} have empty disks", epoch)
    cluster.start(*CATALOG, *CONTROLLERS)
    wait_until(lambda: cluster.status()["leader"])
    refused = cluster.run("recover", check=False)
    assert refused.returncode == 1
    assert f"go on from epoch {epoch - 1}" in refused.stdout
    assert "last batch of facts is then 'first'" in refused.stdout
    assert f"Epoch {epoch} is known to have existed, and is lost" in refused.stdout
    assert epoch_served(cluster) is None
    assert not [
        disk for node in emptied for disk in cluster.paths(node) if (disk / "witness").exists()
    ]

    cluster.run("recover", "--accept-loss")
    assert wait_until(lambda: epoch_served(cluster)) > epoch
    assert cluster.query("SELECT batch FROM shellcube.batches") == [("first",)]
    assert "nothing to recover" in cluster.run("recover").stdout


def test_a_history_that_was_given_up_never_returns_or_shares_an_epoch(make_cluster, tmp_path):
    facts = loaded(cluster := make_cluster(gateways=2), 3000)
    wait_until_settled(cluster)
    first = list(facts.rows)
    restores = [copy_disks(cluster, name, tmp_path) for name in [*nodes(0, 1), *CATALOG]]
    cluster.kill(*nodes(3, 4))
    facts.load("given up", 1000)
    [(epoch,)] = cluster.query(EPOCH)
    assert cluster.query(BY_REGION) == facts.by_region()  # It is in the result cache.
    lineage = cluster.status().get("lineage")
    cluster.pause("gateway-0")
    cluster.kill(*set(running(cluster)) - {"gateway-0"})
    for restore in restores:
        restore()

    launch(cluster, *nodes(0, 1, 3, 4), *CATALOG, *CONTROLLERS, "gateway-1")
    wait_until(lambda: cluster.status()["leader"])
    assert epoch_served(cluster, gateway=1) is None
    assert "don't answer: node-2" in cluster.run("recover", "--accept-loss").stdout
    facts.rows = first
    facts.load("instead", 2000)

    cluster.resume("gateway-0")
    launch(cluster, "node-2")
    assert epoch_served(cluster) is None
    wait_for_problem(cluster, "has another history", epoch + 1)
    wait_until(lambda: all(node["state"] != "down" for node in cluster.status()["nodes"]))
    choose(cluster, "the load of batch 'instead'")
    cluster.up()
    cluster.wait_until_healthy()
    assert cluster.status()["lineage"] != lineage
    for gateway in (0, 1):
        assert cluster.query(EPOCH, gateway=gateway)[0][0] > epoch
        assert cluster.query(BY_REGION, gateway=gateway) == facts.by_region()


@pytest.mark.parametrize(("holder", "commits"), [("gateway-0", 0), ("node-4", 0), ("node-4", 520)])
def test_a_member_with_another_history_stops_all_answers(make_cluster, tmp_path, holder, commits):
    """Every disk that is heard is old, which nothing can show until `holder` returns."""
    facts = loaded(cluster := make_cluster(gateways=2), 3000)
    wait_until_settled(cluster)
    first = list(facts.rows)
    restores = [copy_disks(cluster, name, tmp_path) for name in [*nodes(*range(5)), *CATALOG]]
    facts.load("lost", 1000)
    assert cluster.query(BY_REGION) == facts.by_region()
    wait_until_settled(cluster)
    bring_back = copy_disks(cluster, "node-4", tmp_path / "later")
    if holder == "gateway-0":
        cluster.pause(holder)
    cluster.kill(*set(running(cluster)) - ({holder} & {"gateway-0"}))
    for restore in restores:
        restore()
    cluster.start(*nodes(*range(5)), *CATALOG, *CONTROLLERS, "gateway-1")
    facts.rows = first
    facts.load("instead", 2000)
    [(epoch,)] = cluster.query(EPOCH, gateway=1)
    with ThreadPoolExecutor(2) as pool:  # More than a root's lineage covers.
        add = ("node add", "--name", "node-0", "--no-wait")
        list(pool.map(lambda _: cluster.run(*add), range(commits)))

    if holder == "gateway-0":
        cluster.resume(holder)
    else:
        cluster.kill(holder)
        bring_back()
        cluster.start(holder)
    assert epoch_served(cluster) is None
    problem = wait_for_problem(cluster, "has another history", epoch)
    assert epoch_served(cluster, gateway=1) is None
    if holder == "node-4":
        assert "node-4 has another history" in problem
        assert rivals(cluster)

    cluster.run("recover", "--accept-loss", "--keep", "node-0")
    cluster.up()
    cluster.wait_until_healthy()
    for gateway in (0, 1):
        assert cluster.query(EPOCH, gateway=gateway)[0][0] > epoch
        assert cluster.query(BY_REGION, gateway=gateway) == facts.by_region()


def test_a_running_witness_whose_disks_are_emptied_is_not_healthy_without_a_root(cluster):
    facts = loaded(cluster, 3000)
    wait_until_settled(cluster)
    disks = cluster.paths("node-0")
    for disk in disks:
        (disk / "witness").unlink(missing_ok=True)
    wait_until(lambda: any((disk / "witness").exists() for disk in disks), 10, "the record")

    for path in [path for disk in disks for path in disk.iterdir()]:
        shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
    wait_until(
        lambda: (
            not cluster.status()["healthy"] or any((disk / "witness").exists() for disk in disks)
        ),
        10,
    )
    assert_right(facts)


def test_healthy_covers_the_files_of_an_open_transaction(cluster):
    facts = loaded(cluster, 3000)
    wait_until_settled(cluster)
    first = facts.by_region()
    with facts.connect() as pinning:
        pinning.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert pinning.execute(BY_REGION).fetchall() == first
        cluster.run("withdraw", "--table", "facts", "--allow-unknown", *range(500))
        cluster.kill(*nodes(0, 1))
        cluster.wipe(*nodes(0, 1))
        cluster.start(*nodes(0, 1))
        # The transaction holds up the purge, and nothing else may be wrong.
        wait_until(lambda: all("is held up" in one for one in cluster.status()["problems"]), 120)
        cluster.kill("node-2")
        cluster.wipe("node-2")
        assert pinning.execute(BY_REGION).fetchall() == first
