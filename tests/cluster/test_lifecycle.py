"""Starting, stopping, inspecting and resizing a cluster."""

import shutil
import urllib.request
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, wait_until, watch
from small_table import TOTALS, fill, load_small, querying, totals


@pytest.fixture(scope="module")
def loaded(make_module_cluster):
    return fill(make_module_cluster(gateways=2))


def postmaster_of(cluster, gateway):
    return int((cluster.paths(gateway)[0] / "postgres/postmaster.pid").read_text().split()[0])


def test_status_has_the_promised_fields(loaded):
    status = loaded.status()
    assert (status["epoch"], status["under_replicated"], status["problems"]) == (1, 0, [])
    assert [len(status[role]) for role in ("nodes", "catalog", "gateways")] == [5, 5, 2]
    for member in status["catalog"]:
        assert Path(f"/proc/{member['pid']}/comm").read_text() == "etcd\n"
        assert Path(member["path"]).is_dir()
    for node in status["nodes"]:
        assert node["state"] == "up" and node["rows_scanned"] >= 0
        assert [Path(disk["path"]).is_dir() for disk in node["disks"]] == [True, True]
        assert sum(disk["bytes"] for disk in node["disks"]) > 0
    assert loaded.run("status", "--check").stdout.startswith("Healthy.")


def test_output_that_cannot_be_written_is_an_error(loaded):
    for options in (["--json"], []):
        with loaded.spawn("status", *options) as status:
            status.stdout.close()
            assert (status.stderr.read().startswith("error: "), status.wait()) == (True, 1)


def test_sql_runs_commands_and_reports_failure(loaded):
    assert loaded.run("sql", "-At", "-c", "SELECT count(*) FROM visits").stdout == "3000\n"
    assert "does not exist" in loaded.refusal("sql", "-c", "SELECT nil", "-c", "SELECT 1")
    assert "does not exist" in loaded.refusal("sql", input="SELECT nil;\nSELECT 1;")


def test_every_member_has_metrics_and_health(loaded):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for name in ("node-0", "gateway-1", "controller-2", "catalog-3"):
        address = loaded.member(name)["metrics"]
        assert direct.open(f"http://{address}/health").status == 200
        assert b"# TYPE " in direct.open(f"http://{address}/metrics").read()


def test_a_second_up_changes_nothing(loaded):
    before = loaded.status()
    loaded.up()
    for role in ("nodes", "catalog", "gateways", "controllers"):
        assert [m["pid"] for m in loaded.status()[role]] == [m["pid"] for m in before[role]]
    assert "already running" in loaded.refusal("run", "--name", "node-0")


def test_killing_a_gateway_kills_its_postgres_and_it_can_be_rebuilt(loaded):
    has_ended = watch(postmaster_of(loaded, "gateway-1"))
    with loaded.connect(1) as connection:
        loaded.kill("gateway-1")
        wait_until(has_ended)
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT 1")
    assert "1 gateway is down: gateway-1" in loaded.refusal("status", "--check")
    loaded.wipe("gateway-1")
    loaded.create('table = "later"\nmeasures = ["n integer"]\n[dimensions]\nd = ["d text"]')
    loaded.up()
    assert loaded.query(TOTALS, gateway=1) == totals()
    assert loaded.query("SELECT count(*) FROM later", gateway=1) == [(0,)]


def test_postgres_is_restarted_if_it_stops(loaded):
    postmaster = postmaster_of(loaded, "gateway-1")
    loaded.member("gateway-1")["pid"] = postmaster
    loaded.kill("gateway-1")
    wait_until(lambda: "PostgreSQL has stopped" in loaded.log("gateway-1"))
    loaded.run("wait")
    assert loaded.query(TOTALS, gateway=1) == totals()
    assert postmaster_of(loaded, "gateway-1") != postmaster


def test_a_rolling_restart_fails_no_query(loaded):
    status = loaded.status()
    names = [m["name"] for role in ("catalog", "controllers", "nodes") for m in status[role]]
    before = [loaded.pid(name) for name in names]
    with querying(loaded):
        loaded.run("restart", "--name", *names, "gateway-1")
    loaded.wait_until_healthy()
    assert all(loaded.pid(name) != old for name, old in zip(names, before, strict=True))


def test_catalog_members_rejoin_from_empty_and_old_disks(loaded):
    (folder,) = loaded.paths("catalog-1")
    loaded.pause("catalog-1")
    shutil.copytree(folder, loaded.folder / "old")
    loaded.resume("catalog-1")
    load_small(loaded, "second")
    loaded.kill("catalog-0", "catalog-1")
    loaded.wipe("catalog-0", "catalog-1")
    (loaded.folder / "old").rename(folder)
    loaded.up()
    # Both must now vote, and know of the second batch.
    loaded.kill("catalog-2", "catalog-3")
    assert load_small(loaded, "third") == 3
    loaded.up()


def test_down_stops_everything_and_up_has_everything(loaded):
    status = loaded.status()
    pids = [m["pid"] for role in ("nodes", "catalog", "gateways") for m in status[role]]
    pids.append(postmaster_of(loaded, "gateway-0"))
    expected = loaded.query(TOTALS)
    loaded.pause("node-2")
    have_ended = watch(*pids)
    loaded.down()
    wait_until(have_ended)
    assert "the cluster is stopped" in loaded.run("status").stdout
    assert "no gateway is serving" in loaded.refusal("sql", "-c", "SELECT 1")
    loaded.up()
    assert loaded.query(TOTALS) == expected
    assert loaded.status()["epoch"] == status["epoch"]


def test_a_lost_catalog_is_reset_and_loses_no_batch_or_user(loaded):
    analyst = {"user": "analyst", "password": loaded.run("user add", "analyst").stdout.strip()}
    loaded.run("grant", "--user", "analyst", "--table", "visits")
    loaded.run("user add", "leaver")
    loaded.run("user remove", "leaver")
    with loaded.connect(**analyst) as connection:
        connection.execute(f"CREATE VIEW mine (facts, people, cost) AS {TOTALS}")
    expected, epoch = loaded.query(TOTALS), loaded.status()["epoch"]
    assert "has a quorum" in loaded.refusal("reset-catalog")
    loaded.down()
    loaded.wipe("catalog-0", "catalog-2", "catalog-4")
    assert "reset-catalog" in loaded.refusal("up")
    loaded.run("reset-catalog")
    loaded.up()
    assert loaded.query(TOTALS) == expected
    assert loaded.run("user list").stdout == "analyst: visits\n"
    loaded.run("user add", "joiner")
    assert loaded.run("user list").stdout == "analyst: visits\njoiner: nothing\n"
    with loaded.connect(**analyst) as connection:
        assert connection.execute("TABLE mine").fetchall() == expected
    assert load_small(loaded, "after") == epoch + 1


def test_nodes_are_added_drained_and_removed_under_queries(make_cluster):
    cluster = fill(make_cluster(nodes=3))
    assert "three" in cluster.refusal("node drain", "node-0")
    with querying(cluster):
        cluster.run("node add", "--count", 2)
        assert all(node["files"] > 0 for node in cluster.status()["nodes"])
        cluster.run("node drain", "node-0")
        assert cluster.status()["nodes"][0]["files"] == 0
        disks = cluster.paths("node-0")
        cluster.kill("node-1")
        cluster.run("node remove", "node-0", "node-1")
    assert not any(disk.exists() for disk in disks)
    cluster.wait_until_healthy()
    assert [node["name"] for node in cluster.status()["nodes"]] == ["node-2", "node-3", "node-4"]


def test_mistakes_name_their_remedy(tmp_path):
    absent = Cluster(tmp_path / "absent")
    assert "shellcube up" in absent.refusal("status")
    assert "--nodes" in absent.refusal("up", "--nodes", 2)
    assert not absent.folder.exists()
