"""The rolling upgrade of docs/operations.md, with every form of query checked at each step.

SHELLCUBE_EARLIER names the PREFIX of each earlier release's `make install`, separated by colons.
"""

import operator
import os
import re
import shutil
import subprocess
import sys
from contextlib import closing

import duckdb
import pytest

from bench.peers import sql_list
from comparison.fields import Profile
from comparison.forms import FORMS, make_queries
from comparison.judges import DuckDbJudge, Session, disagreement, fail_on_any
from harness import BIN, ROOT, generate
from small_table import querying

EARLIER = [prefix for prefix in os.environ.get("SHELLCUBE_EARLIER", "").split(":") if prefix]
TOO_NEW = re.compile("0A000 a node refused this query, which needs version")
ROWS = 200_000
QUERIES_PER_FORM = 12
NODES = [f"node-{number}" for number in range(5)]
OTHERS = [f"controller-{number}" for number in range(3)] + [f"catalog-{n}" for n in range(5)]
ORDERS = {
    "as documented": [NODES[:1], NODES[1:4], NODES[4:], OTHERS, ["gateway-1"]],
    "gateway first": [["gateway-1"], OTHERS, NODES[:1], NODES[1:4], NODES[4:]],
}


def ask_all(cluster, gateway, queries):
    with closing(Session(cluster.url(gateway))) as session:
        return {query: session.ask(query) for query in queries}


def check(cluster, expected, ahead_of_nodes=None):
    """A gateway that was upgraded before the nodes may say so, instead of answering."""
    for gateway in (0, 1):
        found = ask_all(cluster, gateway, expected)
        faults = {query: disagreement(query, found[query], expected[query]) for query in expected}
        for query, answer in found.items():
            if gateway == ahead_of_nodes and TOO_NEW.match(answer.error or ""):
                del faults[query]
        fail_on_any(expected, faults.get)


def load_regardless(cluster, batch, files):
    """The docs say to hold loads back. One that is tried anyway commits whole, or not at all."""
    totals = "SELECT count(*), count(compound), sum(cost) FROM trial"
    (before,) = cluster.query(totals)
    options = ["--table", "trial", "--batch", batch, "--again", "--timeout", 5]
    done = cluster.run("load", *options, *files, check=False)
    (added,) = duckdb.sql(totals.replace("trial", f"read_parquet({sql_list(files)})")).fetchall()
    after = tuple(map(operator.add, before, added))
    allowed = [after] if done.returncode == 0 else [before, after]
    for gateway in (0, 1):
        assert cluster.query(totals, gateway=gateway)[0] in allowed, done.stderr


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("earlier", EARLIER)
def test_no_query_fails_or_errs(make_cluster, tmp_path, earlier, order):
    cluster = make_cluster(start=False)
    prefix = shutil.copytree(earlier, cluster.folder.with_name("prefix"), symlinks=True)
    cluster.program = prefix / "bin/shellcube"
    cluster.up("--gateways", 2)
    history, night = generate(tmp_path, ROWS), generate(tmp_path, ROWS, "--night", 1)
    cluster.create(tmp_path / "schema.toml")
    cluster.load("visits", "history", *history)
    cluster.create((tmp_path / "schema.toml").read_text().replace('"visits"', '"trial"'))
    cluster.load("trial", "first", *night)
    analyst = {"user": "analyst", "password": cluster.run("user add", "analyst").stdout.strip()}
    judge = DuckDbJudge("visits", tmp_path / "schema.toml")
    judge.add("history", history)
    profile = Profile(tmp_path / "schema.toml", judge.database)
    forms = [form for form in FORMS if form not in ("mode", "long_numerics")]
    queries = [one for form in forms for one in make_queries(profile, form, QUERIES_PER_FORM, 1)]
    # The earlier release may lack a form.
    known = [query for query, answer in ask_all(cluster, 0, queries).items() if not answer.error]
    assert len(known) > 0.9 * len(queries)
    expected = {query: judge.ask(query) for query in known}

    install = [sys.executable, ROOT / "packaging/bundle.py", "install", BIN.parent, prefix]
    with querying(cluster):
        subprocess.run(install, check=True)
        for names in ORDERS[order]:
            cluster.run("restart", "--name", *names)
            is_early = order == "gateway first" and NODES[-1] not in names
            check(cluster, expected, ahead_of_nodes=1 if is_early else None)
            load_regardless(cluster, names[0], night)
    cluster.run("restart", "--name", "gateway-0")

    cluster.run("grant", "--user", "analyst", "--table", "visits")
    cluster.load("visits", "night", *night)
    judge.add("night", night)
    check(cluster, {query: judge.ask(query) for query in queries})
    with cluster.connect(**analyst) as connection:
        assert connection.execute("SELECT count(*) FROM visits").fetchone() == (ROWS * 11 // 10,)
    cluster.wait_until_healthy()
