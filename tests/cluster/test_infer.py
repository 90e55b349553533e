import random
import subprocess
import tomllib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from comparison import star_schema
from harness import BIN, generate
from typed_table import make_rows, write_csv


def infer(*arguments):
    command = [BIN / "shellcube", "infer", *arguments]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def chains(schema):
    return {tuple(levels) for levels in schema["dimensions"].values()}


@pytest.fixture(scope="module")
def generated(tmp_path_factory):
    folder = tmp_path_factory.mktemp("visits")
    (file,) = generate(folder, 60_000)
    return file, tomllib.loads((folder / "schema.toml").read_text())


def test_it_finds_the_generated_schema(generated):
    file, truth = generated
    found = tomllib.loads(infer(file.parent, "--table", "visits"))
    assert {**found, "dimensions": chains(found)} == {**truth, "dimensions": chains(truth)}


def test_strict_hierarchies_are_found_in_any_column_order(generated, tmp_path):
    facts = pq.read_table(generated[0])
    names = random.Random(1).sample(facts.column_names, facts.num_columns)
    pq.write_table(facts.select(names), tmp_path / "shuffled.parquet")
    assert chains(tomllib.loads(infer(tmp_path))) >= {
        ("region text", "clinic text", "site text"),
        ("visit_year integer", "visit_month text", "visit_date date"),
        ("home_province text", "home_district text", "home_postcode text"),
    }


def test_it_finds_the_star_schema(tmp_path):
    star_schema.write(tmp_path / "lineorder.parquet", orders=10_000, seed=1)
    found = tomllib.loads(infer(tmp_path / "lineorder.parquet"))
    truth = tomllib.loads(star_schema.SCHEMA)
    assert found["entity"] == "lo_custkey bigint"
    assert set(found["measures"]) == set(truth["measures"])
    assert chains(found) >= {chain for chain in chains(truth) if "d_year" not in chain[0]}


def test_types_hold_every_csv_value(tmp_path):
    rows = [(*row, "007", "01/02/2024") for row in make_rows(500)]
    header = ["Person", "region", "clinic", "year", "day", "fasting", "cost", "minutes", "score"]
    header += ["badge", "born"]
    path = write_csv(tmp_path / "Trial-2026.csv", rows, header, "Trial export\n", delimiter=";")
    printed = infer(path)
    found = tomllib.loads(printed)
    assert (found["table"], found["entity"]) == ("trial", "person bigint")
    assert found["measures"] == ["cost numeric(18,2)", "minutes integer", "score numeric(18,4)"]
    levels = {level for chain in chains(found) for level in chain}
    assert levels >= {"fasting boolean", "badge text", "born date", "day date", "year integer"}
    assert "--date-order" in printed


def test_ids_that_grow_with_the_facts_are_no_levels(tmp_path):
    rows = range(20_000)
    facts = {
        "measurement_id": pa.array(rows, pa.int32()),
        "visit_id": [i // 5 for i in rows],
        "person_id": [i // 40 for i in rows],
        "concept_id": [i % 3001 for i in rows],
        "barcode": [f"B{i}" for i in rows],
    }
    pq.write_table(pa.table(facts), tmp_path / "a.parquet")
    printed = infer(tmp_path)
    assert tomllib.loads(printed)["measures"] == ["measurement_id bigint", "visit_id bigint"]
    assert "In barcode, values grow" in printed
    overruled = tomllib.loads(infer(tmp_path, "--level", "visit_id"))
    assert overruled["measures"] == ["measurement_id bigint"]


def test_a_list_of_codes_keeps_them_as_levels(tmp_path):
    codes = {"concept_id": range(5000), "domain": ["drug", "device"] * 2500}
    pq.write_table(pa.table(codes), tmp_path / "a.parquet")
    assert tomllib.loads(infer(tmp_path))["measures"] == []
