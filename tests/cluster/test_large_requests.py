"""Whatever is large in a request leaves the gateway about once, however many nodes are asked."""

import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from analysts import add_analyst
from drawn_tables import declare, draw
from harness import wait_until
from needs import needs
from points import point

pytestmark = needs(shutil.which("ss"), "iproute2")

NODES = 12
ROWS = 240_000
PEOPLE = 120_000
LISTED = 30_000
LISTED_BYTES = 18 * LISTED  # Each value is a range of two numbers of nine bytes.
WIDE = "((i * 2654435761) % 1000003 + 1) * 4000000000000"  # Scattered, and of 62 bits.
MOST_COPIES = 3  # One, unless a busy machine makes a node seem silent.


@pytest.fixture(scope="module")
def loaded(make_module_cluster):
    cluster = make_module_cluster(nodes=NODES, disks=1)
    declare(cluster, "visits", "id bigint", ["code bigint", "n integer"], ["site integer"])
    person = WIDE.replace("i *", f"i % {PEOPLE} *")
    columns = f"{person} AS id, {WIDE} AS code, (i % 50000)::integer AS n, i % 7 AS site"
    return cluster, draw(cluster, "visits", ROWS, columns)


@pytest.fixture(scope="module", params=["flat", "tree"])
def facts(request, loaded):
    with pytest.MonkeyPatch.context() as patch:
        if request.param == "tree":
            patch.setenv("SHELLCUBE_TREE_FROM_NODES", "2")
        loaded[0].restart("gateway-0")
    return loaded


def sent_by_gateway(cluster):
    """As the kernel counts it, on the coordinator's connections. Clients use others."""
    listing = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    own = [line for line in listing.splitlines() if f"pid={cluster.pid('gateway-0')}," in line]
    return sum(int(sent) for line in own for sent in re.findall(r"bytes_sent:(\d+)", line))


def answer_and_bytes(cluster, session, sql):
    session.execute("SET shellcube.result_cache = off")
    before = sent_by_gateway(cluster)
    rows = sorted(session.execute(sql))
    return rows, sent_by_gateway(cluster) - before


def new_list(oracle, seeds=iter(range(1000))):  # noqa: B008
    """No node has seen it."""
    codes = f"SELECT code FROM visits ORDER BY hash(code, {next(seeds)}) LIMIT {LISTED}"
    return f"code IN ({', '.join(str(code) for (code,) in oracle.execute(codes).fetchall())})"


def expected(oracle, sql):
    return sorted(oracle.execute(sql).fetchall())


@pytest.mark.parametrize(
    ("strategy", "statement"),
    [
        ("auto", "SELECT site, count(*) FROM visits WHERE {} GROUP BY 1"),
        ("auto", "SELECT n, code FROM visits WHERE {}"),
        ("exchange", "SELECT n, count(*) FROM visits WHERE {} GROUP BY 1 HAVING count(*) > 2"),
        ("prune", "SELECT n, count(*) FROM visits WHERE {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 9"),
        (
            "auto",
            "SELECT max(r), count(*) FROM (SELECT count(*) OVER (PARTITION BY n) r"
            " FROM visits WHERE {}) ranked",
        ),
    ],
    ids=["scan", "extract", "shares", "top", "exchange"],
)
def test_a_long_list_leaves_once(facts, strategy, statement):
    cluster, oracle = facts
    sql = statement.format(new_list(oracle))
    with cluster.connect() as session:
        session.execute(f"SET shellcube.strategy = {strategy}")
        session.execute(
            "SET shellcube.piece_values = 5000"
        )  # So an extract asks few nodes at once.
        rows, sent = answer_and_bytes(cluster, session, sql)
    assert rows == expected(oracle, sql)
    assert LISTED_BYTES * 0.9 < sent < LISTED_BYTES * MOST_COPIES


def test_a_policy_is_named_and_not_sent_with_each_scan(loaded):
    cluster, oracle = loaded
    declare(cluster, "consent", "id bigint", levels=["site integer"])
    draw(cluster, "consent", LISTED, f"{WIDE} AS id, 1 AS site")
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("policy add", "consented", "--user", "ana", "--participants-in", "consent")
    consented = f"id IN (SELECT {WIDE} FROM range({LISTED}) drawn(i))"
    sent = []
    with connect() as session:
        for below in 9, 777, 40_000:
            sql = f"SELECT site, count(*) FROM visits WHERE n < {below} AND {{}} GROUP BY 1"
            rows, sent_now = answer_and_bytes(cluster, session, sql.format("true"))
            assert rows == expected(oracle, sql.format(consented))
            sent.append(sent_now)
    assert sent[0] < LISTED_BYTES * MOST_COPIES
    assert sum(sent[1:]) < LISTED_BYTES * 1.5  # None, likewise.


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_two_nodes_are_lost_as_they_pass_it_on(loaded, fault):
    cluster, oracle = loaded
    roots = "node-0", f"node-{NODES - 1}"
    pids = list(map(cluster.pid, roots))

    def ask_through_a_root():
        """The trees leave out a node until the gateway has heard from it again."""
        sql = f"SELECT site, count(*) FROM visits WHERE {new_list(oracle)} GROUP BY 1"
        asked = pool.submit(answer_and_bytes, cluster, session, sql)
        wait_until(lambda: serving.all or asked.done())
        if serving.all:
            return sql, asked
        assert asked.result()[0] == expected(oracle, sql)

    with cluster.connect() as session, ThreadPoolExecutor() as pool:
        try:
            with point("broadcast.serve", when=lambda pid: pid in pids) as serving:
                sql, asked = wait_until(ask_through_a_root)
                getattr(cluster, fault)(*roots)
            rows, sent = asked.result(60)
        finally:
            cluster.start(*roots) if fault == "kill" else cluster.resume(*roots)
    assert rows == expected(oracle, sql)
    assert sent < LISTED_BYTES * (MOST_COPIES + 2)  # Both of each root's children ask the gateway.
    cluster.wait_until_healthy()
