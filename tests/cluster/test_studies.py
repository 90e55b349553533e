"""Study questions over several tables give DuckDB's answers, and bring the gateway little more."""

import pytest

from bench.study.questions import questions
from bench.study.tables import Tables
from bench.study.trial import ask, connect
from bench.system import Observed, Shellcube
from harness import BIN

PARTICIPANTS = 1500
REFUSED = {
    "handwritten.table_sample": (
        "TABLESAMPLE clause can only be applied to tables and materialized views"
    )
}
# A top of so few rows is sorted at the gateway, which saves two requests.
FETCHED_WHOLE = {"ohdsi.sampled_cohort"}


@pytest.fixture(scope="module")
def engines(shared_cluster, tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("studies"), PARTICIPANTS)
    tables.load(Shellcube(BIN, shared_cluster.folder, Observed(), BIN))
    with connect(shared_cluster.url()) as connection, tables.open_duckdb() as database:
        database.execute("SET threads = 2")
        yield connection, database


@pytest.mark.parametrize("question", questions(1), ids=lambda question: question.name)
def test_the_answer_is_duckdbs(engines, question):
    trial = ask(question, *engines)
    assert (trial.error, trial.wrong) == (REFUSED.get(question.name), None), question.sql
    assert trial.answer_rows > 0
    assert trial.error or trial.stays_on_nodes or question.name in FETCHED_WHOLE, question.sql
