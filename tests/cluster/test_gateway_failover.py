"""Clients of the URL that `status` prints leave a gateway that is stopping or cut off."""

import urllib.error
import urllib.request
from types import SimpleNamespace

import psycopg
import pytest

from harness import BIN, Cluster, wait_until
from history.faults import _cut
from history.lab import Lab
from own_network import run_scenario, run_script
from small_table import TOTALS, fill, totals

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def refuses_logins(cluster, gateway):
    try:
        cluster.connect(gateway).close()
    except psycopg.OperationalError as error:
        return "takes no connections" in str(error)
    return False


def assert_none_goes_to(url, gateway):
    for _ in range(10):
        with psycopg.connect(url) as connection:
            assert connection.execute("SHOW cluster_name").fetchall() != [(gateway,)]
            assert connection.execute(TOTALS).fetchall() == totals()


def test_a_restart_lets_transactions_end_and_sends_new_clients_elsewhere(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, gateways=2))
    url = cluster.status()["url"]
    with cluster.connect(autocommit=False) as reader, cluster.connect() as idler:
        assert reader.execute(TOTALS).fetchall() == totals()
        restart = cluster.spawn("restart", "--name", "gateway-0")
        wait_until(lambda: refuses_logins(cluster, 0))
        assert_none_goes_to(url, "gateway-0")
        assert reader.execute(TOTALS).fetchall() == totals()
        reader.commit()
        assert restart.wait(60) == 0
        with pytest.raises(psycopg.OperationalError):
            idler.execute("SELECT")
    assert cluster.query(TOTALS) == totals()


def cut_a_gateway_off_from_the_nodes(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        url = (cluster := Cluster(lab.cluster)).status()["url"]
        fill(cluster)
        health = f"http://{cluster.member('gateway-1')['metrics']}/health"
        with _cut(SimpleNamespace(lab=lab), (["gateway-1"], lab.named("node"), "original")):
            wait_until(lambda: "gateway-1 (it can't reach" in str(cluster.status()["problems"]))
            with pytest.raises(urllib.error.HTTPError, match="503"):
                DIRECT.open(health)
            assert refuses_logins(cluster, 1)
            assert_none_goes_to(url, "gateway-1")
        cluster.wait_until_healthy()
        assert cluster.query(TOTALS, gateway=1) == totals()


def test_a_gateway_that_reaches_no_node_turns_clients_away_until_it_does(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(cut_a_gateway_off_from_the_nodes)
