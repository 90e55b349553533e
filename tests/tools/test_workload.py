"""The workloads are what the benchmark says they are."""

import functools
import hashlib
import json
import re
import subprocess
import tomllib
from collections import Counter

import duckdb
import pytest

from bench.dataset import sessions_of
from bench.peers import sql_list
from harness import BIN, generate

WIDE = ["wide_groups", "wide_top", "hierarchy_top"]


@functools.cache
def workload(*options):
    return json.loads(subprocess.check_output([BIN / "shellcube-workload", *options]))


def hard(*options):
    return workload("--mix=hard", "--rows=1500000000", "--statements=20000", *options)


def asked(source, *classes):
    sessions = sessions_of(source, classes or source["mixed"])
    return [source["statements"][number]["sql"] for one in sessions for number in one["statements"]]


def keys_of(sql):
    return re.search(r"GROUP BY (.*?)( ORDER BY|$)", sql)[1].split(", ")


def levels_by_dimension(folder):
    dimensions = tomllib.loads((folder / "schema.toml").read_text())["dimensions"]
    return {name: [text.split()[0] for text in levels] for name, levels in dimensions.items()}


def test_the_mixed_workload_stays_comparable_with_earlier_releases():
    text = "\n".join(statement["sql"] for statement in workload()["statements"])
    assert hashlib.sha256(text.encode()).hexdigest()[:16] == "663008503a2e3c1a"


@pytest.mark.parametrize("shape", ["ordered", "shuffled"])
def test_hard_never_repeats_and_keeps_its_shares(shape):
    source = hard(f"--shape={shape}")
    statements = asked(source)
    assert len(set(statements)) == len(statements) >= 20_000
    assert len(asked(source, *WIDE)) / len(statements) == pytest.approx(0.04, abs=0.001)
    people = sum("count(DISTINCT participant_id)" in sql for sql in statements)
    assert people / len(statements) == pytest.approx(0.5, abs=0.06)
    assert {len(keys_of(sql)) for sql in asked(source, "wide_groups")} == set(range(4, 10))
    assert {len(keys_of(sql)) for sql in asked(source, "wide_top")} == {6, 7, 8}
    assert max(int(sql.split()[-1]) for sql in asked(source, "wide_top")) == 10_000


def test_day_is_hard_with_one_statement_in_a_hundred_from_studies():
    day, plain = (workload(f"--mix={mix}", "--statements=20000") for mix in ("day", "hard"))
    studies = set(day["mixed"]) - set(plain["mixed"])
    assert len(studies) == 8
    assert len(asked(day, *studies)) / len(asked(day)) == pytest.approx(0.01, abs=0.001)
    assert asked(day, *plain["mixed"])[:19600] == asked(plain)[:19600]


def test_another_seed_has_the_same_pages_and_other_filters():
    def pages(source):
        return {
            tuple(source["statements"][n]["sql"].split(" FROM ")[0] for n in view["statements"])
            for view in sessions_of(source, ["dashboard"])
        }

    first, second = hard("--shape=ordered"), hard("--seed=2", "--statement-seed=3")
    assert pages(first) == pages(second)
    assert len(pages(first)) == 40
    assert len(set(asked(first, "dashboard")) & set(asked(second, "dashboard"))) < 1500


@pytest.mark.parametrize("shape", ["ordered", "shuffled"])
def test_wide_keys_cover_the_table_and_bound_the_answer(shape, tmp_path):
    files = generate(tmp_path, 60_000, "--shape", shape)
    dimensions = levels_by_dimension(tmp_path)
    source = hard(f"--shape={shape}")
    used = Counter(key for sql in asked(source, *WIDE) for key in keys_of(sql))
    assert all(any(used[level] for level in levels) for levels in dimensions.values())

    counts = ", ".join(f"count(DISTINCT [{key}])" for key in used)
    row = duckdb.execute(f"SELECT {counts} FROM read_parquet({sql_list(files)})").fetchone()
    groups = dict(zip(used, row, strict=True))
    parents = {
        level: parent
        for levels in dimensions.values()
        for parent, level in zip(levels, levels[1:], strict=False)
    }
    for sql in asked(source, "wide_groups"):
        most = 1
        for key in keys_of(sql):
            most *= 1 if f" {parents.get(key)} = " in sql else groups[key]
        assert most <= 50_000, sql


def test_the_shuffled_schema_says_nothing_of_popularity(tmp_path):
    def share_of_first_half(shape):
        generate(tmp_path / shape, 10, "--shape", shape)
        words = Counter(re.findall(r"\w+", " ".join(asked(hard(f"--shape={shape}")))))
        uses = [
            sum(map(words.__getitem__, levels))
            for levels in levels_by_dimension(tmp_path / shape).values()
        ]
        popular = sorted(range(140), key=uses.__getitem__)[-40:]
        return sum(place < 70 for place in popular) / 40

    assert share_of_first_half("ordered") > 0.9
    assert 0.3 < share_of_first_half("shuffled") < 0.7
