"""Somebody who has withdrawn from everything is barred from the tables that come later."""

import pytest

from harness import free_port, wait_until


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


def create(cluster, table, entity):
    """Returns the warnings."""
    path = cluster.folder / "later.toml"
    path.write_text(f'table = "{table}"\nentity = "{entity}"\n[dimensions]\nsex = ["sex text"]')
    return cluster.run("create", path).stderr


def file_of(cluster, entity, *ids):
    path = cluster.folder / f"{'-'.join(map(str, ids))}.csv"
    path.write_text(f"{entity.split()[0]},sex\n" + "".join(f"{one},F\n" for one in ids))
    return path


def accepted(cluster, table, entity, *ids):
    cluster.load(table, "all", "--skip-withdrawn", file_of(cluster, entity, *ids))
    return sorted(int(row[0]) for row in cluster.query(f"SELECT {entity.split()[0]} FROM {table}"))


@pytest.mark.parametrize("entity", ["number bigint", "code text"])
def test_a_later_table_bars_those_who_left_everything(cluster, entity):
    first, second, third = (f"{entity.split()[0]}_{n}" for n in range(3))
    create(cluster, first, entity)
    cluster.run("withdraw", "--table", first, "--allow-unknown", 1)
    cluster.run("withdraw", "--table", first, "--allow-unknown", "--only", 2, 3)
    widened = cluster.run("withdraw", "--table", first, "--allow-unknown", 3)
    assert "already withdrawn" in widened.stdout

    assert "would accept 1 id" in create(cluster, second, entity)
    facts = file_of(cluster, entity, 1)
    assert "has been withdrawn" in cluster.refusal("load", "--table", second, "--batch", "a", facts)
    assert accepted(cluster, second, entity, 1, 2, 3, 4) == [2, 4]

    for table in first, second:
        cluster.run("drop", "--table", table)
    create(cluster, third, entity)
    assert accepted(cluster, third, entity, 1, 2, 3, 4) == [2, 4]
    create(cluster, f"other_{third}", f"other_{entity}")
    assert accepted(cluster, f"other_{third}", f"other_{entity}", 1, 3) == [1, 3]


def test_a_withdrawal_reaches_a_table_that_is_made_while_it_waits(cluster):
    entity = "patient bigint"
    create(cluster, "visits", entity)

    def start(name, *arguments):
        command = cluster.spawn(name, "--table", "visits", *arguments)
        wait_until(lambda: any(one.startswith(name) for one in cluster.status()["changes"]))
        return command

    night = "--batch", "night", "--part"
    listen = "--listen", f"127.0.0.1:{free_port()}"
    load = start("load", *night, "1/2", file_of(cluster, entity, 7), *listen)
    withdrawal = start("withdraw", 7)
    create(cluster, "labs", entity)
    cluster.load("labs", "first", file_of(cluster, entity, 7, 8))
    cluster.run("load", "--table", "visits", *night, "2/2", file_of(cluster, entity, 9))
    for command in load, withdrawal:
        errors = command.communicate(timeout=120)[1]
        assert command.returncode == 0, errors
    assert cluster.query("SELECT patient FROM labs") == [(8,)]
    assert cluster.query("SELECT patient FROM visits") == [(9,)]


@pytest.mark.parametrize(("first", "second"), [("bigint", "text"), ("text", "integer")])
def test_a_table_made_again_with_the_other_type_of_id_bars_them_too(cluster, first, second):
    name = f"from_{first}"
    create(cluster, name, f"{name} {first}")
    cluster.run("withdraw", "--table", name, "--allow-unknown", 7)
    cluster.run("withdraw", "--table", name, "--allow-unknown", "--only", 8)
    cluster.run("drop", "--table", name)
    entity = f"{name} {second}"
    said = create(cluster, name, entity)
    assert accepted(cluster, name, entity, 7, 8, 70) == [8, 70]
    assert "would accept 1 id" in said
    create(cluster, f"{name}_later", entity)
    assert accepted(cluster, f"{name}_later", entity, 7, 8, 70) == [8, 70]


@pytest.mark.parametrize(
    ("first", "second", "left"), [("bigint", "text", [8, 9]), ("text", "integer", [7, 8, 9])]
)
def test_those_who_left_only_a_table_of_the_other_type_are_warned_of(cluster, first, second, left):
    name = f"beside_{first}"
    create(cluster, f"{name}_first", f"{name} {first}")
    cluster.run("withdraw", "--table", f"{name}_first", "--allow-unknown", "--only", 6, 7)
    entity = f"{name} {second}"
    assert "would accept 2 ids" in create(cluster, name, entity)
    cluster.load(name, "early", file_of(cluster, entity, 7, 8))
    said = cluster.run("create", "--bar-withdrawn", cluster.folder / "later.toml").stderr
    assert accepted(cluster, name, entity, 6, 9) == left
    assert ("bar only later loads" in said) == (7 in left)


@pytest.mark.parametrize("is_dropped", [False, True])
@pytest.mark.parametrize(("first", "second"), [("bigint", "text"), ("text", "bigint")])
def test_another_name_type_and_padding_readmit_nobody(cluster, first, second, is_dropped):
    name = f"moved_{first}_{is_dropped:d}"
    leaver, returner = ("000123", 123) if first == "text" else (123, "000123")
    create(cluster, name, f"{name} {first}")
    cluster.run("withdraw", "--table", name, "--allow-unknown", leaver)
    if is_dropped:
        cluster.run("drop", "--table", name)
    create(cluster, f"{name}_new", f"{name} {second}")
    assert accepted(cluster, f"{name}_new", name, returner, 1230) == [1230]

    cluster.run("group add", f"of_{name}")
    with cluster.connect() as session:
        ids = f"unnest('{{{returner},1230}}'::{second}[])"
        session.execute(f"CREATE TEMP TABLE cohort AS SELECT {ids} AS {name}")
        session.execute(f"SELECT shellcube.share('cohort', 'of_{name}')")
    assert cluster.query(f"SELECT {name}::int FROM of_{name}.cohort") == [(1230,)]


def test_a_table_made_again_as_it_was_bars_nobody_of_the_study_beside_it(cluster):
    create(cluster, "humans", "subject bigint")
    create(cluster, "mice", "subject text")
    cluster.run("withdraw", "--table", "humans", "--allow-unknown", 5)
    cluster.run("drop", "--table", "mice")
    assert "would accept 1 id" in create(cluster, "mice", "subject text")
    assert accepted(cluster, "mice", "subject", "0005") == [5]
