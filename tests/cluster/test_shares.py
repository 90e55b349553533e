"""Answers that are too large for a gateway are merged and finished on the nodes."""

import contextlib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from query_facts import check_under_faults, loaded, metric, pause_each

NODES = [f"node-{i}" for i in range(7)]
VALUES = """
    SELECT region, count(DISTINCT cost), mode() WITHIN GROUP (ORDER BY cost), sum(cost) FROM facts
    GROUP BY ROLLUP (region) ORDER BY 1"""
TOP = """
    SELECT cost, site, min(person) FROM facts GROUP BY 1, 2 HAVING min(year) > 2020
    ORDER BY 3, 1, 2 LIMIT 1001"""


def answers(rows):
    costs, groups = defaultdict(Counter), defaultdict(list)
    for person, cost, region, site, year in rows:
        costs[region][cost] += 1
        costs[None][cost] += 1
        groups[cost, site].append((person, year))
    values = [
        (region, len(some), min(some, key=lambda c: (-some[c], c)), sum(some.elements()))
        for region, some in sorted(costs.items(), key=lambda item: item[0] or "z")
    ]
    top = sorted(
        (min(seen)[0], *key) for key, seen in groups.items() if min(y for _, y in seen) > 2020
    )
    return {VALUES: values, TOP: [(cost, site, person) for person, cost, site in top[:1001]]}


@pytest.fixture(scope="module")
def table(make_module_cluster):
    cluster = make_module_cluster(nodes=len(NODES), disks=1, options=["--threads", 2])
    facts = loaded(cluster, 300_000)
    facts.expected = answers(facts.rows)
    settings = cluster.folder / "cluster.toml"
    gateway = "role = 'gateway'"
    settings.write_text(settings.read_text().replace(gateway, f"{gateway}\nmemory_mib = 16"))
    return facts


@pytest.fixture(scope="module", params=["flat", "tree"])
def facts(request, table):
    with pytest.MonkeyPatch.context() as patch:
        if request.param == "tree":
            patch.setenv("SHELLCUBE_TREE_FROM_NODES", "2")
        table.cluster.restart("gateway-0")
    return table


def on_nodes(facts, name):
    return sum(metric(facts.cluster, node, name) for node in NODES)


def test_only_large_answers_go_in_shares(facts):
    def scans():
        return metric(facts.cluster, "gateway-0", "query_scans_in_shares_total")

    with facts.connect() as connection:
        for sql, rows in facts.expected.items():
            before = scans()
            assert connection.execute(sql).fetchall() == rows
            assert scans() == before + 1
        connection.execute("SELECT count(DISTINCT cost) FROM facts WHERE site = 's1'")
        assert scans() == before + 1


def test_the_facts_are_not_scanned_for_each_share(facts):
    scanned, shares = (on_nodes(facts, n) for n in ("rows_scanned", "node_query_shares_total"))
    with facts.connect() as connection:
        connection.execute(TOP)
    assert on_nodes(facts, "node_query_shares_total") - shares >= 6
    # Once to find it too large, and once by each holder if nodes are wrongly thought silent.
    assert on_nodes(facts, "rows_scanned") - scanned <= 4 * len(facts.rows)


def test_a_cancel_leaves_nothing_behind(facts):
    shares = on_nodes(facts, "node_query_shares_total")
    with contextlib.closing(facts.connect()) as connection:
        connection.pgconn.send_query(TOP.encode())
        wait_until(lambda: on_nodes(facts, "node_query_shares_total") > shares)
        connection.cancel()
    for gauge in ("queue_parcels", "memory_bytes", "pieces_bytes"):
        wait_until(lambda gauge=gauge: on_nodes(facts, f"node_query_{gauge}") == 0)


def test_hundreds_of_exchanges_at_once_all_get_their_turns(table):
    expected = Counter(site for _, _, _, site, _ in table.rows)

    def begun():
        return metric(table.cluster, "gateway-0", "query_scans_in_shares_total")

    def ask(session):
        return dict(session.execute("SELECT site, count(*) FROM facts GROUP BY 1").fetchall())

    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(table.connect()) for _ in range(200)]
        for session in crowd:
            session.execute("SET shellcube.strategy = exchange; SET shellcube.use_cubes = off")
        before = begun()
        with ThreadPoolExecutor(len(crowd)) as pool:
            assert list(pool.map(ask, crowd)) == [expected] * len(crowd)
    assert begun() - before >= len(crowd)


def test_shares_reach_nodes_that_have_forgotten_their_parcels(facts):
    with facts.connect() as connection:
        connection.execute("SET shellcube.strategy = exchange")  # So no scan reminds them first.
        facts.cluster.restart(*NODES)
        facts.cluster.wait_until_healthy()
        assert connection.execute(TOP).fetchall() == facts.expected[TOP]


def test_shares_survive_paused_and_lost_nodes(facts):
    cluster = facts.cluster
    faults = [
        *pause_each(cluster, ["node-0", "node-4"]),
        lambda: cluster.kill("node-5"),
        lambda: cluster.kill("node-6"),
        lambda: cluster.start("node-5", "node-6"),
    ]
    check_under_faults(facts, faults, facts.expected, clients=2, each=2)
    cluster.wait_until_healthy()
