"""Analysts under policies, who share their work, through psql and JDBC."""

import os
import shutil
import subprocess

import pytest
from psycopg.conninfo import conninfo_to_dict
from test_clients import HERE, JDBC_DRIVER

from harness import wait_until
from needs import require
from small_table import fill


def through_psql(statements):
    return ["psql", "-XqAt", *(part for sql in statements for part in ("-c", sql))]


def through_jdbc(statements):
    require(JDBC_DRIVER.exists() and shutil.which("java"), "Java and the JDBC driver")
    return ["java", "-cp", JDBC_DRIVER, HERE / "Statements.java", *statements]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return fill(make_module_cluster(nodes=3, disks=1, gateways=2))


@pytest.mark.parametrize("client", [through_psql, through_jdbc])
def test_one_shares_a_view_and_another_gets_its_masked_counts(cluster, client):
    team = client.__name__
    author, guest = f"{team}_author", f"{team}_guest"
    passwords = {user: cluster.run("user add", user).stdout.strip() for user in (author, guest)}
    cluster.run("group add", team, author, guest)
    cluster.run("grant", "--group", team, "--table", "visits")
    cluster.run("policy add", "r1", "--group", team, "--table", "visits", "--where", "region=r1")
    cluster.run("policy add", "counts", "--user", guest, "--min-participants", 300)

    def run(user, gateway, *statements):
        parts = conninfo_to_dict(cluster.url(gateway)) | {"user": user, "password": passwords[user]}
        parts["database"] = parts.pop("dbname")
        environment = os.environ | {f"PG{name.upper()}": value for name, value in parts.items()}
        done = subprocess.run(client(statements), env=environment, capture_output=True, text=True)
        return done.stdout.splitlines()

    assert run(
        author,
        0,
        "SELECT DISTINCT region FROM visits",
        "CREATE VIEW costs AS SELECT clinic, cost FROM visits",
        f"SELECT shellcube.share('costs', '{team}')",
    ) == ["r1", f"{team}.costs is a view"]
    wait_until(lambda: cluster.query("SELECT to_regclass(%s)", [f"{team}.costs"], 1) != [(None,)])
    assert run(
        guest,
        1,
        f"SELECT count(*) FROM {team}.costs",
        f"SELECT shellcube.masked() FROM {team}.costs GROUP BY clinic",
    ) == ["750", "t", "t", "t"]
    assert run(guest, 1, f"TABLE {team}.costs") in ([], ["42501"])
