"""Timeouts, and how an operator finds and stops what analysts have open."""

import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from analysts import add_analyst, add_table
from harness import wait_until

SLEEP = "SELECT pg_sleep(100) /* \x1b[2J\n */"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1, gateways=2)


def listed(cluster):
    return json.loads(cluster.run("query list", "--json").stdout)


def test_timeouts_are_on_and_an_operator_can_change_them(cluster):
    connect = add_analyst(cluster, "slow")

    def timeouts():
        with connect() as session:
            names = "statement_timeout", "idle_in_transaction_session_timeout"
            return [session.execute(f"SHOW {name}").fetchone()[0] for name in names]

    assert timeouts() == ["10min", "30min"]
    settings = cluster.folder / "site/postgresql.conf"
    settings.parent.mkdir()
    settings.write_text("statement_timeout = 1s\nidle_in_transaction_session_timeout = 300ms")
    wait_until(lambda: timeouts() == ["1s", "300ms"])
    with connect() as busy, connect() as idle:
        idle.execute("BEGIN")
        with pytest.raises(errors.QueryCanceled, match="statement timeout"):
            busy.execute(SLEEP)
        with pytest.raises(errors.IdleInTransactionSessionTimeout):
            idle.execute("SELECT")
    settings.unlink()
    wait_until(lambda: timeouts() == ["10min", "30min"])


def test_queries_are_listed_and_cancelled_on_every_gateway(cluster):
    ana, bob = add_analyst(cluster, "ana"), add_analyst(cluster, "bob")
    with ana(0) as first, ana(1) as second, bob(1) as other, bob(), ThreadPoolExecutor() as pool:
        runs = [pool.submit(session.execute, SLEEP) for session in (first, second, other)]
        wait_until(lambda: len(listed(cluster)) == 3)
        assert {(one["gateway"], one["user"], one["statement"]) for one in listed(cluster)} == {
            ("gateway-0", "ana", SLEEP),
            ("gateway-1", "ana", SLEEP),
            ("gateway-1", "bob", SLEEP),
        }
        others_id = f"gateway-1/{other.info.backend_pid}"
        table = cluster.run("query list").stdout
        assert others_id in table and "\x1b" not in table and len(table.splitlines()) == 4

        assert cluster.run("query cancel", "--user", "ana").stdout.count("cancelled") == 2
        assert all(isinstance(run.exception(), errors.QueryCanceled) for run in runs[:2])
        assert [one["id"] for one in listed(cluster)] == [others_id]
        cluster.run("query cancel", "--disconnect", others_id)
        assert isinstance(runs[2].exception(), errors.AdminShutdown)
        first.execute("SELECT")
    assert "has no statement" in cluster.refusal("query cancel", others_id)
    assert "not a query's id" in cluster.refusal("query cancel", "gateway-9/1")
    assert "nothing to cancel" in cluster.refusal("query cancel")


@pytest.mark.parametrize(
    ("name", "opening"),
    [
        ("reader", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {}"),
        (
            "pinner",
            "TABLE {}; COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT shellcube.epoch()",
        ),
        ("fetcher", "BEGIN; DECLARE c CURSOR FOR TABLE {}"),
    ],
)
def test_status_names_the_session_that_holds_up_a_purge(cluster, name, opening):
    add_table(cluster, name)
    connect = add_analyst(cluster, f"{name}_user", name)
    with connect(1) as holder, connect() as harmless:
        holder.execute(opening.format(name))
        harmless.execute(f"BEGIN; TABLE {name}")
        assert cluster.status()["holding_up_purge"] == []
        cluster.run("withdraw", "--table", name, "--only", 1)
        holders_id = f"gateway-1/{holder.info.backend_pid}"
        named = wait_until(lambda: cluster.status()["holding_up_purge"])
        assert [one["id"] for one in named] == [holders_id]
        assert f"{holders_id} of {name}_user (idle in transaction" in cluster.run("status").stdout
        assert "disconnected" in cluster.run("query cancel", holders_id).stdout
        with pytest.raises(psycopg.OperationalError):
            holder.execute("SELECT")
        wait_until(lambda: cluster.status()["purged"])


def test_a_gateway_that_is_down_hides_no_other(cluster):
    cluster.kill("gateway-0")
    with cluster.connect(1) as session:
        session.execute("BEGIN")
        done = cluster.run("query list", check=False)
    assert done.returncode == 1 and "no answer from gateway-0" in done.stderr
    assert "idle in transaction" in done.stdout
