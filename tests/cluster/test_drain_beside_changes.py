"""Nodes leave while a change that has chosen them as holders is under way."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from test_controller import runs_on

from derived import new_analyst, on_nodes, value
from points import command_of, point
from small_table import ROWS, SCHEMA, TOTALS, fill, load_small, totals

NODES = [f"node-{number}" for number in range(6)]
LEAVERS = NODES[:3]  # Neighbours, and so all the homes of some slices.


@pytest.fixture
def six(make_cluster):
    return make_cluster(nodes=len(NODES), disks=1, options=("--threads", 1))


def drain(cluster, leavers=LEAVERS):
    """Afterwards no controller can move what a commit leaves on the drained nodes."""
    cluster.run("node drain", *leavers)
    cluster.kill(*(member["name"] for member in cluster.status()["controllers"]))


def leave_one_node(cluster, leavers=LEAVERS):
    """Of three copies on the nodes in service, one is left."""
    cluster.kill(*leavers, *[name for name in NODES if name not in leavers][:2])


def test_a_load_is_acknowledged_only_on_nodes_in_service(six):
    six.create(SCHEMA)
    with ThreadPoolExecutor() as pool, point("load.before_build") as building:
        load = pool.submit(load_small, six)
        building.reached()
        drain(six)
    load.result()
    leave_one_node(six)
    assert six.query(TOTALS) == totals()


def test_a_restore_is_acknowledged_only_on_nodes_in_service(six, make_cluster, tmp_path):
    fill(make_cluster(nodes=3, disks=1)).run("backup", "--to", tmp_path / "backup")
    with ThreadPoolExecutor() as pool, point("restore.stored") as stored:
        restore = pool.submit(six.run, "restore", "--from", tmp_path / "backup")
        stored.reached()
        drain(six)
    restore.result()
    assert six.query(TOTALS) == totals()
    leave_one_node(six)
    assert six.query("SELECT count(*) FROM visits WHERE cost > 1") == [(ROWS,)]


def test_an_analysts_table_is_committed_only_on_nodes_in_service(six):
    with new_analyst(fill(six), "visits")() as session:
        with session.transaction():
            session.execute("CREATE TABLE mine AS SELECT participant_id, region, cost FROM visits")
            runs = {name: {run.name for run in runs_on(six, name)} for name in NODES}
            new = min(run for run in set().union(*runs.values()) if not run.startswith("1-"))
            holders = [name for name in NODES if new in runs[name]][:3]
            drain(six, holders)
        assert on_nodes(session) == {"mine"}
        leave_one_node(six, holders)
        assert value(session, "SELECT count(*) FROM mine WHERE cost > 1") == ROWS


@pytest.mark.parametrize("order", ["node drain", "node remove"])
def test_a_load_builds_again_once_its_holders_are_switched_off(six, order):
    six.create(SCHEMA)
    with (
        ThreadPoolExecutor() as pool,
        point("commit.before_catalog", when=lambda pid: "load" in command_of(pid)) as committing,
    ):
        load = pool.submit(load_small, six, "first", "--timeout", 60)
        committing.reached()
        six.run(order, *LEAVERS)
        if order == "node drain":
            six.kill(*LEAVERS)
    load.result()
    assert six.query(TOTALS) == totals()
