"""No statement may kill a member, take it past its memory, or make another's query fail."""

import itertools
import threading

import pytest

from harness import generate, wait_until
from query_facts import metric
from ruin import statements
from ruin.lab import Session, limit_gateway, repeating
from ruin.watch import peaks

pytestmark = pytest.mark.quiet

MEMORY_MIB = 256
MEMBERS = ["node-0", "node-1", "node-2", "gateway-0"]
SMALL = "SELECT region, count(DISTINCT participant_id), sum(cost) FROM visits GROUP BY 1 ORDER BY 1"
# Too large, too many groups, and a timeout.
REFUSALS = ("53200", "54000", "57014")


@pytest.fixture(scope="module")
def visits(make_module_cluster, tmp_path_factory):
    cluster = make_module_cluster(3, disks=1, options=["--memory-mib", MEMORY_MIB, "--threads", 3])
    folder = tmp_path_factory.mktemp("visits")
    files = generate(folder, 400_000)
    cluster.create(folder / "schema.toml")
    cluster.load("visits", "all", *files)
    limit_gateway(cluster.folder, MEMORY_MIB)
    cluster.restart(*MEMBERS)
    return cluster


@pytest.fixture
def watched(visits):
    """A neighbour gets right answers throughout, and the members stay within their memory."""
    expected = visits.query(SMALL)
    answers, failures = [], []
    stop = threading.Event()

    def ask():
        try:
            with Session(visits.url()).connection as connection:
                while not answers or not stop.wait(0.02):
                    answers.append(connection.execute(SMALL).fetchall() == expected)
        except Exception as failure:
            failures.append(failure)

    pids = {name: visits.pid(name) for name in MEMBERS}
    neighbour = threading.Thread(target=ask)
    with peaks(pids) as most:
        neighbour.start()
        yield visits
        stop.set()
        neighbour.join()
    visits.status()
    assert {name: visits.pid(name) for name in MEMBERS} == pids
    assert not failures
    assert all(answers)
    # Under a sanitizer the account is empty, and its shadow memory would swamp the figures.
    if metric(visits, "gateway-0", "memory_held_bytes") > 0:
        assert max(most.values()) <= 1.1 * MEMORY_MIB, most
    wait_until(lambda: not any(metric(visits, n, "node_query_memory_bytes") for n in MEMBERS[:3]))


def test_one_at_a_time(watched):
    session = Session(watched.url())
    session.outcome("SET statement_timeout = '3s'")
    for sql in itertools.islice(statements.generated(seed=1), 14):
        outcome = session.outcome(sql)
        assert outcome.endswith(" rows") or outcome.startswith(REFUSALS), (sql[:300], outcome)


def test_ten_at_once(watched):
    ruinous = list(itertools.islice(statements.generated(seed=2), 10))
    url = f"{watched.url()}&options=-c%20statement_timeout%3D3s"
    with repeating(url, ruinous) as outcomes:
        wait_until(lambda: len(outcomes) >= 30)
    assert [o for o in outcomes if not o.endswith(" rows") and not o.startswith(REFUSALS)] == []


def test_many_grouping_sets_run_in_parts(watched):
    keys = statements.COARSE[:9]
    sql = statements.grouping_sets([statements.PEOPLE], keys, 3, 84)
    in_parts = metric(watched, "gateway-0", "queries_in_parts_total")
    rows = watched.query(sql)
    assert metric(watched, "gateway-0", "queries_in_parts_total") == in_parts + 1
    expected = []
    for chosen in itertools.combinations(keys, 3):
        listed = ", ".join(key if key in chosen else "NULL" for key in keys)
        expected += watched.query(
            f"SELECT {listed}, {statements.PEOPLE} FROM visits GROUP BY {', '.join(chosen)}"
        )
    assert sorted(rows, key=repr) == sorted(expected, key=repr)


@pytest.mark.parametrize("name", ["median_cube", "distinct_cube"])
def test_a_cube_of_too_many_groups_is_refused_before_any_part_runs(visits, name):
    in_parts = metric(visits, "gateway-0", "queries_in_parts_total")
    assert Session(visits.url()).outcome(statements.KNOWN[name]).startswith("54000")
    assert metric(visits, "gateway-0", "queries_in_parts_total") == in_parts


def test_many_distinct_counts_run_in_parts(watched):
    counts = statements.filtered("count(DISTINCT lab_value)", 200)
    rows = watched.query(statements.grouped(counts, ["sex"], tail="ORDER BY 1"))
    for i in (0, 77, 199):
        alone = watched.query(statements.grouped([counts[i]], ["sex"], tail="ORDER BY 1"))
        assert [(row[0], row[1 + i]) for row in rows] == alone


def test_a_dictionary_may_be_larger_than_the_gateways_memory(make_cluster, tmp_path):
    memory_mib = 96
    cluster = make_cluster(nodes=3, disks=1)
    limit_gateway(cluster.folder, memory_mib)
    cluster.restart("gateway-0")
    cluster.create('table = "notes"\nmeasures = ["n bigint"]\n[dimensions]\nnote = ["note text"]')
    labels = [f"{i * 7919 % 40_000:05}".ljust(3000, "x") for i in range(40_000)]
    with peaks({"gateway": cluster.pid("gateway-0")}) as most:
        for batch, first in enumerate([0, 30_000]):
            path = tmp_path / f"{batch}.csv"
            rows = [f"{label},{first + i}" for i, label in enumerate(labels[first:][:30_000])]
            path.write_text("\n".join(["note,n", *rows]))
            cluster.load("notes", str(batch), path)
            assert cluster.query("SELECT n FROM notes WHERE note = %s", [labels[first + 5]]) == [
                (first + 5,)
            ]
        assert cluster.query("SELECT max(note) FROM notes") == [(max(labels),)]
    if metric(cluster, "gateway-0", "memory_held_bytes") > 0:
        assert most["gateway"] <= 1.1 * memory_mib
