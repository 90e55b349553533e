"""A sound run under another's name reaches neither an answer nor a withdrawal."""

import duckdb
import pytest

from harness import wait_until

SCHEMA = (
    'table = "{}"\nentity = "pid bigint"\nmeasures = {}\n[dimensions]\nsite = ["site integer"]\n'
)
PEOPLE = range(1000, 1012)


def wait_until_settled(cluster):
    def is_settled():
        status = cluster.status()
        busy = ("shards_to_compact", "slices_to_split", "misplaced_shards", "changes")
        return status["healthy"] and not any(status[key] for key in busy)

    wait_until(is_settled, 120)


@pytest.fixture(scope="module")
def cluster(make_module_cluster, tmp_path_factory):
    """It has enough other bytes to keep the scrub busy for most of a minute."""
    cluster, path = (
        make_module_cluster(nodes=3, disks=1),
        tmp_path_factory.mktemp("x") / "x.parquet",
    )
    cluster.create(SCHEMA.format("other", [f"{name} bigint" for name in "abcd"]))
    noise = ", ".join(f"(hash(i, {k}) // 4)::bigint AS {name}" for k, name in enumerate("abcd"))
    duckdb.sql(f"COPY (SELECT i AS pid, 1 AS site, {noise} FROM range(2000000) t(i)) TO '{path}'")
    cluster.load("other", "a", path)
    return cluster


def table_with_swapped_runs(cluster, name, node):
    """On `node`, each run of the commonest size gets the next one's bytes."""
    wait_until_settled(cluster)
    folder = cluster.paths(node)[0] / "files-v1"
    earlier_tables = {file.name.split("-")[0] for file in folder.iterdir()}
    cluster.create(SCHEMA.format(name, ["n integer"]))
    path = cluster.folder / f"{name}.csv"
    n = len(earlier_tables)  # The same bytes as an earlier table's would be stored only once.
    path.write_text("pid,site,n\n" + "".join(f"{i},1,{n}\n" for i in [*PEOPLE, *[1] * 1000]))
    cluster.load(name, "a", path)
    wait_until_settled(cluster)
    cluster.run("down", "--name", node)
    by_size = {}
    for file in sorted(folder.glob("*-1-*-*-*-*")):
        if file.name.split("-")[0] not in earlier_tables:
            by_size.setdefault(file.stat().st_size, []).append(file)
    alike = max(by_size.values(), key=len)
    assert len(alike) >= 3
    contents = [file.read_bytes() for file in alike]
    for file, content in zip(alike, contents[1:] + contents[:1], strict=True):
        file.write_bytes(content)
    cluster.start(node)


def test_answers_stay_right(cluster):
    table_with_swapped_runs(cluster, "asked", "node-1")
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        for _ in range(30):
            sql = "SELECT sum(pid), sum(pid * pid % 977) FROM asked WHERE pid > 1"
            assert session.execute(sql).fetchone() == (
                sum(PEOPLE),
                sum(i * i % 977 for i in PEOPLE),
            )


def test_a_withdrawal_misses_nobody(cluster):
    table_with_swapped_runs(cluster, "erased", "node-0")
    for person in PEOPLE:
        cluster.run("withdraw", "--table", "erased", person)
    wait_until_settled(cluster)
    cluster.kill("node-0")
    assert cluster.query("SELECT pid FROM erased WHERE pid > 1") == []
