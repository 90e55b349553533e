"""The study class: many clients ask the questions at once, of Shellcube and of its peers."""

from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import psycopg
import pyarrow

from bench import peer_queue
from bench.answers import Row, difference
from bench.peers import ClickHouse, Peer
from bench.reference import compare
from bench.sections import Results, Settings, announce
from bench.study.questions import Question, questions
from bench.study.tables import Tables
from bench.study.trial import connect
from bench.system import Observed, Shellcube, running_cluster

FACTS_FOR_EACH = 1 + 2 * Tables.visits  # A participant's, in all tables.
MOST_DRAWS = 8  # Of each question's parameters. DuckDB has to answer them all.
# A question that takes ClickHouse longer is left out of `common`, which favours it.
LONGEST_CHECK_S = 10
# Otherwise outer joins and aggregates give zeros for NULLs, and aliases hide columns.
STANDARD_SQL = (
    "SET join_use_nulls = 1, aggregate_functions_null_for_empty = 1, "
    "prefer_column_name_to_alias = 1"
)


def _workload(asked: Sequence[Question]) -> dict[str, Any]:
    statements = [
        {"sql": one.sql, "duckdb": one.duckdb, "clickhouse": one.clickhouse, "ordered": one.ordered}
        for one in asked
    ]
    sessions = [
        {"query_class": "study", "weight": 1, "statements": [number]}
        for number in range(len(asked))
    ]
    workload = {"format": 1, "mixed": ["study"], "setup": {}}
    return workload | {"statements": statements, "sessions": sessions}


def _refused(cluster: Shellcube, asked: Sequence[Question]) -> dict[str, str]:
    """The questions that can't even be planned, and why."""
    refused = {}
    with connect(cluster.url()) as connection:
        for question in asked:
            try:
                connection.execute(f"EXPLAIN {question.sql}")
            except psycopg.Error as error:
                refused[question.name] = str(error).partition("\n")[0]
    return refused


def _is_right(house: ClickHouse, question: Question, expected: list[Row]) -> bool:
    try:
        answer = house.query(question.clickhouse, output="ArrowStream")
    except RuntimeError:
        return False
    columns = pyarrow.ipc.open_stream(answer).read_all().columns
    rows = list(zip(*(column.to_pylist() for column in columns), strict=True))
    return not difference(rows, expected, question.ordered)


def measure_studies(settings: Settings, engines: Sequence[str]) -> Results:
    """`study` is every question, and `common` those that ClickHouse answers right."""
    data, clients, duration_s = settings.data, settings.clients, settings.duration_s
    tables = Tables(data.root, max(1, data.facts // FACTS_FOR_EACH), data.seed)
    draws = range(min(MOST_DRAWS, data.statements))
    asked = [one for draw in draws for one in questions(f"{data.statement_seed} {draw}")]
    measured: Results = {name: {} for name in engines}
    results: Results = {"participants": tables.participants, "engines": measured, "refused": {}}
    with ExitStack() as stack:
        announce("study", "load")
        duck = stack.enter_context(closing(tables.duckdb_peer()))
        peers: list[Peer] = [duck] if "duckdb" in engines else []
        if "shellcube" in engines:
            cluster = stack.enter_context(
                running_cluster(settings.programs, tables.folder, Observed(), data.programs)
            )
            tables.load(cluster)
            results["refused"] = _refused(cluster, asked)
            asked = [one for one in asked if one.name not in results["refused"]]
        expected: dict[str, list[Row]] = {
            sql: list(duck.database.execute(sql).fetchall())
            for sql in {one.duckdb for one in asked}
        }
        classes = {"study": asked}
        if "clickhouse" in engines:
            scratch = Path(stack.enter_context(TemporaryDirectory(dir=tables.folder)))
            house = stack.enter_context(closing(ClickHouse(scratch, data.root / "npm")))
            tables.load_clickhouse(house)
            house.query(STANDARD_SQL)
            house.query(f"SET max_execution_time = {LONGEST_CHECK_S}")
            missed: set[str] = set()
            for one in asked:
                if one.name not in missed and not _is_right(house, one, expected[one.duckdb]):
                    missed.add(one.name)
            house.query("SET max_execution_time = 0")
            classes["common"] = [one for one in asked if one.name not in missed]
            peers.append(house)
        results["questions"] = {name: len(own) // len(draws) for name, own in classes.items()}

        # One list of statements, so that a statement has the same number in both classes.
        whole = _workload(asked)
        for name, own in classes.items():
            announce("study", name)
            sessions = zip(asked, whole["sessions"], strict=True)
            workload = whole | {"sessions": [session for one, session in sessions if one in own]}
            if "shellcube" in engines:
                if name == "study":  # So that every statement is checked, however short the run.
                    cluster.drive(workload, "--once", "--clients", clients)
                timing = ["--warm-up", duration_s / 5, "--duration", duration_s]
                figures = cluster.drive(workload, "--clients", clients, *timing)
                measured["shellcube"][name] = figures["all"]
            for peer in peers:
                if name == "common" or peer is duck:
                    setup = {"study": [] if peer is duck else [{"clickhouse": STANDARD_SQL}]}
                    figures = peer_queue.run(
                        peer,
                        workload | {"setup": setup},
                        ["study"],
                        clients,
                        2 * duration_s / 3,
                        2 * duration_s,
                    )
                    measured[peer.name][name] = figures["all"]
        if "shellcube" in engines:
            results["answers"] = compare(cluster.observed, whole, expected)
    return results
