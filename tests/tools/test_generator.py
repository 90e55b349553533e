"""The generated table has the shape that it claims, however it is cut."""

import datetime
import json
import subprocess
import tomllib

import duckdb
import pytest

from bench.dataset import declared_columns
from bench.peers import sql_list
from harness import BIN, generate

ROWS = 60_000


def read(files):
    return f"read_parquet({sql_list(files)})"


def one(sql):
    return duckdb.execute(sql).fetchone()


def fingerprint(source):
    return one(f"SELECT count(*), sum(hash(facts)) FROM {source} AS facts")


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    folder = tmp_path_factory.mktemp("history")
    return folder, read(generate(folder, ROWS))


def test_width_skew_and_sparsity(history):
    folder, facts = history
    dimensions = tomllib.loads((folder / "schema.toml").read_text())["dimensions"]
    dimensions = {name: [text.split()[0] for text in levels] for name, levels in dimensions.items()}
    assert (len(dimensions), len(declared_columns(folder / "schema.toml"))) == (140, 380)
    for column in "region", "compound":
        (heaviest,) = one(
            f"SELECT max(n) FROM (SELECT count({column}) n FROM {facts} GROUP BY {column})"
        )
        assert heaviest / ROWS == pytest.approx(0.35, abs=0.03)

    present = one(
        f"SELECT {', '.join(f'count({top})' for top, *_ in dimensions.values())} FROM {facts}"
    )
    assert sum(count < ROWS / 2 for count in present) > 70
    varied = [f"count(DISTINCT (participant_id, {levels[-1]}))" for levels in dimensions.values()]
    people, *pairs = one(f"SELECT count(DISTINCT participant_id), {', '.join(varied)} FROM {facts}")
    assert pairs.count(people) == 47
    assert ROWS / people == pytest.approx(30, abs=3)


@pytest.mark.parametrize("cut", [(), ("--by-participant",)])
def test_parts_make_up_the_batch(history, tmp_path, cut):
    parts = [generate(tmp_path, ROWS, "--part", f"{part}/3", *cut) for part in (1, 2, 3)]
    assert fingerprint(read(sum(parts, []))) == fingerprint(history[1])
    people = [
        one(f"SELECT count(DISTINCT participant_id) FROM {facts}")[0]
        for facts in (history[1], *map(read, parts))
    ]
    assert (people[0] == sum(people[1:])) == bool(cut)


def test_seed_changes_the_rows(history, tmp_path):
    assert fingerprint(read(generate(tmp_path, ROWS, "--seed", 2))) != fingerprint(history[1])


def test_csv_holds_the_same_rows(tmp_path):
    parquet, csv = generate(tmp_path, 500), generate(tmp_path, 500, "--format", "csv")
    types = declared_columns(tmp_path / "schema.toml")
    assert fingerprint(f"read_csv({sql_list(csv)}, types = {types})") == fingerprint(read(parquet))


def test_a_night_is_recent_with_late_arrivals_and_newcomers(history, tmp_path):
    night = read(generate(tmp_path, ROWS, "--night", 3))
    rows, newest, late, new = one(
        "SELECT count(*), max(visit_date), avg((visit_date < '2027-01-03')::integer), "
        f"avg((participant_id NOT IN (SELECT participant_id FROM {history[1]}))::integer) "
        f"FROM {night}"
    )
    assert (rows, newest) == (ROWS // 10, datetime.date(2027, 1, 3))
    assert 0.1 < late < 0.2
    assert 0.01 < new < 0.05


def test_workload_is_varied_and_half_counts_people():
    command = [BIN / "shellcube-workload", "--rows", str(ROWS)]
    text = subprocess.check_output(command)
    assert text == subprocess.check_output(command)
    workload = json.loads(text)
    asked = [
        (workload["statements"][number]["sql"], session["weight"])
        for session in workload["sessions"]
        if session["query_class"] in workload["mixed"]
        for number in session["statements"]
    ]
    assert len({sql for sql, _ in asked}) > 2000
    assert sum(weight for _, weight in asked) == pytest.approx(1)
    people = sum(weight for sql, weight in asked if "count(DISTINCT participant_id)" in sql)
    assert people == pytest.approx(0.5, abs=0.08)
