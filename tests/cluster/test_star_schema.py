"""The Star Schema Benchmark's questions, which owe nothing to our own schema, match DuckDB."""

import pytest

from comparison import star_schema
from comparison.forms import Query
from comparison.judges import DuckDbJudge, Session, fault_in

ORDERS = 150_000
SEED = 2  # With this one, even the narrowest question has an answer.


@pytest.fixture(scope="module")
def engines(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("star")
    schema, facts = folder / "schema.toml", folder / "lineorder.parquet"
    schema.write_text(star_schema.SCHEMA)
    star_schema.write(facts, ORDERS, SEED)
    shared_cluster.create(schema)
    shared_cluster.load("lineorder", "all", facts)
    judge = DuckDbJudge("lineorder", schema)
    judge.add("all", [facts])
    session = Session(shared_cluster.url())
    yield session, judge
    session.close()


@pytest.mark.parametrize("name", star_schema.QUESTIONS)
def test_question(engines, name):
    session, judge = engines
    query = Query(star_schema.QUESTIONS[name], ordered=True)
    assert None not in judge.ask(query).rows[0]
    assert fault_in(query, session, judge) is None
