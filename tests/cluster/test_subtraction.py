"""A small erasure is taken out of the cubes, and leaves no trace in them or in the dictionary."""

import contextlib
import random

import pytest

from harness import wait_until

SCHEMA = """
table = "visits"
entity = "person text"
measures = ["cost bigint", "reading double precision"]
groups = [["place", "sex"]]
[dimensions]
place = ["region text", "site text"]
sex = ["sex text"]
"""
TOTALS = "SELECT site, sex, count(*), sum(cost), sum(reading) FROM visits GROUP BY 1, 2"
EXTREMES = "SELECT site, min(cost), max(cost), max(reading) FROM visits {} GROUP BY 1"
PEOPLE = "SELECT person, count(*) FROM visits GROUP BY 1"


def load(cluster, batch, lines):
    path = cluster.folder / f"{batch}.csv"
    path.write_text("\n".join(["person,cost,reading,region,site,sex", *lines]))
    cluster.load("visits", batch, path)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA)
    draw = random.Random(1).randrange
    facts = [(draw(3000), draw(10**6), draw(10**6) / 8, draw(9)) for _ in range(40_000)]
    load(cluster, "all", [f"p{p},{c},{r},r{s % 3},s{s},{'FM'[p % 2]}" for p, c, r, s in facts])
    return cluster


def ask(cluster, sql):
    """The answer, and whether a cube gave it."""
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off")
        rows = sorted(session.execute(sql))
        plan = str(session.execute(f"EXPLAIN ANALYZE {sql}").fetchall())
        session.execute("SET shellcube.use_cubes = off")
        assert sorted(session.execute(sql)) == rows
    return rows, "Path: cube" in plan


def stored_bytes(cluster):
    for path in cluster.folder.glob("data/node-*/disk-0/files-v1/*"):
        with contextlib.suppress(FileNotFoundError):
            yield path.read_bytes()


def erase_and_check(cluster, how, reading):
    name = f"{how}-{reading}"
    questions = [TOTALS, EXTREMES.format("WHERE region = 'r2'"), EXTREMES.format(""), PEOPLE]
    before = [ask(cluster, sql)[0] for sql in questions]
    load(cluster, name, [f"{name},-5,{reading},r0,s0,F", f"{name},7,,r1,only-{name},M"])
    assert ask(cluster, TOTALS)[0] != before[0]
    assert any(f"only-{name}".encode() in stored for stored in stored_bytes(cluster))
    cluster.run(how, "--table", "visits", *([name] if how == "withdraw" else ["--batch", name]))

    assert [ask(cluster, sql)[0] for sql in questions] == before
    # An infinity can't be subtracted, so the cubes are then built again and lose no extreme.
    is_rebuilt = reading == "Infinity"
    assert is_rebuilt or not ask(cluster, questions[2])[1]
    # A cube that is slow to answer is passed over.
    wait_until(lambda: all(ask(cluster, sql)[1] for sql in questions[: 3 if is_rebuilt else 2]))


def test_all_is_as_before_the_facts_came(cluster):
    for how in ["withdraw", "retract"]:
        erase_and_check(cluster, how, "1e9")
        erase_and_check(cluster, how, "Infinity")
    erase_and_check(cluster, "withdraw", "2e9")
    wait_until(lambda: cluster.status()["purged"])
    assert not any(b"only-" in stored for stored in stored_bytes(cluster))
