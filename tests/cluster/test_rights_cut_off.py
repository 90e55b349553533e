"""A gateway that analysts still reach, but that neither the operator nor the catalog does. Runs in
a process of its own, since it has its own network.
"""

from types import SimpleNamespace

import psycopg
import pytest

from analysts import add_analyst, add_table
from harness import BIN, Cluster
from history.faults import _add_rules, _cut
from history.lab import Lab
from own_network import run_scenario, run_script

READ = "SELECT count(*) FROM study"


def revoke_beside_gateways_that_are_cut_off(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        (cluster := Cluster(lab.cluster)).status()
        add_table(cluster, "study")
        connect = add_analyst(cluster, "ana", "study")
        with_nodes, alone, fresh = connect(1), connect(2), connect(1)
        administrators = [cluster.connect(gateway) for gateway in (1, 1, 2)]
        for session in with_nodes, alone, *administrators:
            session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}")
        administrators[0].execute("DECLARE rows CURSOR FOR SELECT * FROM study")

        cut_off, members = ["gateway-1", "gateway-2"], lab.members()
        ports = {members[name][key] for name in cut_off for key in ("port", "metrics_port")}
        _add_rules("operator", "input", f"tcp dport {ports} reject with tcp reset")
        barriers = (cut_off, lab.named("catalog")), (["gateway-2"], lab.named("node"))
        with _cut(SimpleNamespace(lab=lab), *[(*ends, "original") for ends in barriers]):
            cluster.run("revoke", "--user", "ana", "--table", "study")
            for session in fresh, with_nodes:
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    session.execute(READ)
            with pytest.raises(psycopg.errors.ConnectionFailure):
                alone.execute(READ)

            cluster.run("drop", "--table", "study")
            for session, read in zip(administrators, ["FETCH rows", READ], strict=False):
                with pytest.raises(psycopg.errors.UndefinedTable):
                    session.execute(read)
            with pytest.raises(psycopg.errors.ConnectionFailure):
                administrators[2].execute(READ)


def test_a_revoke_and_a_drop_hold_on_gateways_that_are_cut_off(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(revoke_beside_gateways_that_are_cut_off)
