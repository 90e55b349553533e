"""withdraw, retract, drop and alter."""

import os
import subprocess
from collections import Counter

import pytest

from harness import wait_until
from typed_table import COLUMNS, TypedTable, make_rows, write_csv, write_parquet

FIRST = make_rows(6000, seed=1)
SECOND = make_rows(2000, seed=2)
RUNS, CUBES, DICTIONARIES = 1, 2, 3  # As in the names of stored files.


@pytest.fixture
def table(shared_cluster, tmp_path):
    table = TypedTable(shared_cluster)
    table.load("first", write_parquet(tmp_path / "first", FIRST))
    table.load("second", write_parquet(tmp_path / "second", SECOND))
    return table


@pytest.fixture
def shared_cluster(cluster):
    """Each test has its own, since a withdrawal reaches other tables, and later ones."""
    return cluster


def epoch_of(table):
    return table.query("SELECT shellcube.epoch()")[0][0]


def without(rows, people):
    return [row for row in rows if row[0] not in people]


def test_withdrawal_is_one_epoch(table, tmp_path):
    before = epoch_of(table)
    (tmp_path / "plain").write_text("\ufeff14\r\n\r\n21\r\n")
    (tmp_path / "table").write_text("reason;Person\nasked;28\n")
    arguments = [7, "--file", tmp_path / "plain", "--file", tmp_path / "table"]
    kept = without(FIRST + SECOND, {7, 14, 21, 28})
    assert f"4 ids, removing {8000 - len(kept)} rows" in table.run("withdraw", *arguments)
    table.assert_holds(kept)
    assert "already withdrawn" in table.run("withdraw", *arguments)
    assert "'x35' is not a value" in table.refusal("withdraw", 42, "x35")
    assert epoch_of(table) == before + 1


@pytest.mark.parametrize(("entity", "spell"), [("bigint", int), ("text", "P-{}".format)])
def test_the_withdrawn_cannot_return_unnoticed(shared_cluster, tmp_path, entity, spell):
    table = TypedTable(shared_cluster, entity)
    rows = [(spell(row[0]), *row[1:]) for row in SECOND]
    first, later = rows[0][0], rows[5][0]
    table.run("withdraw", "--allow-unknown", later)
    path = write_csv(tmp_path / "a.csv", rows)
    message = table.refusal("load", "--batch", "a", path)
    assert "a.csv, row 6 (" in message
    assert f"'{later}' has been withdrawn" in message

    table.load("a", "--skip-withdrawn", path)
    table.run("withdraw", first)
    table.assert_holds(without(rows, {first, later}))


@pytest.mark.parametrize(("entity", "spell"), [("bigint", int), ("text", "P-{}".format)])
def test_a_withdrawal_reaches_every_table_about_those_people(
    shared_cluster, tmp_path, entity, spell
):
    visits, labs, empty = (TypedTable(shared_cluster, entity) for _ in range(3))
    rows = [(spell(row[0]), *row[1:]) for row in SECOND]
    path = write_csv(tmp_path / "a.csv", rows)
    visits.load("a", path)
    labs.load("a", write_csv(tmp_path / "b.csv", rows[::-1]))
    shared_cluster.create(
        f"table = 'pumps'\nentity = 'pump {entity}'\n[dimensions]\nd = ['d text']"
    )
    (tmp_path / "pumps.csv").write_text(f"pump,d\n{spell(7)},x\n")
    shared_cluster.load("pumps", "a", tmp_path / "pumps.csv")

    assert f"1 id from {labs.name}, removing" in visits.run("withdraw", spell(7))
    told = shared_cluster.run("withdraw", "--table", visits.name, "--only", spell(14)).stderr
    assert f"table {labs.name} also has a person" in told
    visits.assert_holds(without(rows, {spell(7), spell(14)}))
    labs.assert_holds(without(rows, {spell(7)}))
    assert "has been withdrawn" in empty.refusal("load", "--batch", "a", path)
    assert shared_cluster.query("SELECT count(*) FROM pumps") == [(1,)]

    visits.run("withdraw", spell(14))
    labs.assert_holds(without(rows, {spell(7), spell(14)}))


def test_a_new_table_can_take_over_the_withdrawn(make_cluster, tmp_path):
    dropped, other = (
        TypedTable(cluster := make_cluster(nodes=3, disks=1), "text"),
        TypedTable(cluster, "text"),
    )
    dropped.run("withdraw", "--allow-unknown", "--only", "P-7")
    other.run("withdraw", "--allow-unknown", "--only", "P-14")
    dropped.run("drop")
    assert "would accept 2 ids" in alter(dropped, tmp_path, dropped.schema, "create").stderr
    assert cluster.run("create", "--bar-withdrawn", tmp_path / "new.toml").stderr == ""
    rows = [(f"P-{row[0]}", *row[1:]) for row in SECOND]
    dropped.load("a", "--skip-withdrawn", write_csv(tmp_path / "a.csv", rows))
    dropped.assert_holds(without(rows, {"P-7", "P-14"}))


def test_a_withdrawal_rewrites_only_what_holds_its_participants(table):
    def stored(kind):
        paths = table.cluster.folder.glob(f"data/*/*/files-v1/*-{kind}-*-*-*-*")
        return {tuple(path.name.split("-")[:4]) for path in paths}

    wait_until(lambda: table.cluster.status()["shards_to_compact"] == 0)
    before = [stored(kind) for kind in (RUNS, CUBES, DICTIONARIES)]
    assert all(before)
    table.run("withdraw", "--allow-unknown", 8)
    assert all(
        stored(kind) <= old for kind, old in zip((RUNS, CUBES, DICTIONARIES), before, strict=True)
    )
    table.run("withdraw", 7)
    wait_until(lambda: table.cluster.status()["purged"])
    assert len({slice for _, _, slice, _ in stored(RUNS) - before[0]}) == 1


def test_names_that_are_not_utf_8_are_refused(table, tmp_path):
    bad, cluster = os.fsdecode(b"caf\xe9"), table.cluster
    for command, *arguments in (
        ("retract", "--table", table.name, "--batch", bad),
        ("load", "--table", table.name, "--batch", bad, tmp_path / "first"),
        ("withdraw", "--table", table.name, bad),
        ("drop", "--table", bad),
        ("user add", bad),
        ("grant", "--user", "ana", "--table", table.name, "--columns", bad),
        ("node drain", bad),
    ):
        assert r"'caf\351' is not valid UTF-8" in cluster.refusal(command, *arguments)
    third = make_rows(10, seed=3)
    table.load("third", write_csv(tmp_path / bad, third))
    table.assert_holds(FIRST + SECOND + third)


def test_labels_of_removed_rows_leave_every_disk(shared_cluster, tmp_path):
    def traces(text):
        files = [path for path in (shared_cluster.folder / "data").rglob("*") if path.is_file()]
        return subprocess.run(["grep", "-lsF", text, *files], capture_output=True).stdout

    def row(person, clinic):
        return (person, "Nord", clinic, *FIRST[0][3:])

    table = TypedTable(shared_cluster, "text")
    kept = [row("stays", "12")]
    leaver = row("secret id", "secret clinic")
    table.load("a", write_csv(tmp_path / "a", [leaver, *kept]))
    table.load("bad", write_csv(tmp_path / "bad", [row("secret typo", "secret name")]))
    assert traces("secret")
    table.run("withdraw", leaver[0])
    table.run("retract", "--batch", "bad")
    table.load("b", "--again", "--skip-withdrawn", tmp_path / "a")
    wait_until(lambda: shared_cluster.status()["purged"])
    assert not traces("secret")
    assert table.query("SELECT clinic::integer, count(*) FROM {} GROUP BY 1") == [(12, 2)]

    table.load("c", tmp_path / "bad")
    table.assert_holds([*kept, *kept, row("secret typo", "secret name")])


def test_retraction_removes_one_batch(table, tmp_path):
    before = epoch_of(table)
    assert "removing 6,000 rows" in table.run("retract", "--batch", "first")
    table.assert_holds(SECOND)
    assert "already retracted" in table.run("retract", "--batch", "first")
    assert "no batch 'third'" in table.refusal("retract", "--batch", "third")
    assert "was retracted" in table.refusal("load", "--batch", "first", tmp_path / "first")
    assert epoch_of(table) == before + 1

    table.run("retract", "--batch", "second")
    table.assert_holds([])
    table.load("first again", tmp_path / "first")
    table.assert_holds(FIRST)


def test_a_dropped_table_starts_afresh(table, tmp_path):
    table.run("drop")
    assert table.query("SELECT to_regclass('{}')") == [(None,)]
    assert "no table" in table.refusal("load", "--batch", "first", tmp_path / "second")
    table.cluster.create(table.schema)
    table.load("first", tmp_path / "second")
    table.assert_holds(SECOND)


def alter(table, tmp_path, schema, command="alter"):
    (tmp_path / "new.toml").write_text(schema)
    return table.cluster.run(command, tmp_path / "new.toml", check=False)


def test_new_columns_are_null_in_earlier_rows(table, tmp_path):
    wider = (
        table.run("schema")
        .replace('"clinic text"', '"district text", "clinic text", "room integer"')
        .replace("measures = [", 'measures = ["weight double precision", ')
    ) + 'diet = ["diet text"]\n'
    assert "shellcube alter" in alter(table, tmp_path, wider, "create").stderr
    assert "removes it" in alter(table, tmp_path, wider.replace('"year integer", ', "")).stderr
    assert "gained district, room, diet, weight" in alter(table, tmp_path, wider).stdout
    assert table.run("schema") == wider
    assert "lacks column 'district'" in table.refusal("load", "--batch", "x", tmp_path / "first")

    added = ["district", "room", "diet", "weight"]
    third = [(*row, f"d{i % 3}", i % 5, "vegan", 0.5) for i, row in enumerate(make_rows(900, 3))]
    table.load("third", write_csv(tmp_path / "third", third, COLUMNS + added))
    rows = [(*row, None, None, None, None) for row in FIRST + SECOND] + third

    def check(rows):
        assert Counter(table.query(f"SELECT {', '.join(COLUMNS + added)} FROM {{}}")) == Counter(
            rows
        )
        for at, column in enumerate(added[:3], len(COLUMNS)):
            counts = table.query(f"SELECT {column}, count(*) FROM {{}} GROUP BY 1")
            assert dict(counts) == Counter(row[at] for row in rows)
        weights = table.query("SELECT region, count(weight) FROM {} GROUP BY 1")
        assert Counter(dict(weights)) == Counter(row[1] for row in rows if row[-1])

    check(rows)
    table.run("withdraw", 7, 70)
    check(without(rows, {7, 70}))


def test_new_overrides_change_no_answer(table, tmp_path):
    before = epoch_of(table)
    overrides = 'fragment_by = ["fasting"]\ngroups = [["place", "fasting"]]\n'
    assert alter(table, tmp_path, overrides + table.schema).returncode == 0
    table.assert_holds(FIRST + SECOND)
    assert epoch_of(table) == before
