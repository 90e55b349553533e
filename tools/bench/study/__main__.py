"""Asks study questions one at a time, and checks each answer against DuckDB's."""

import argparse
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from fnmatch import fnmatch
from pathlib import Path

from bench.study.questions import Question, questions
from bench.study.tables import Tables
from bench.study.trial import Trial, ask, connect
from bench.system import Observed, Shellcube, running_cluster


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="bench.study",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("names", nargs="*", help="parts of questions' names, such as ohdsi or eras; all if none")
    add("--bin", type=Path, default=Path("build/bin"), help="the folder of the build to measure")
    add("--work", type=Path, default=Path("build/bench"), help="for data, kept for later runs")
    add("--cluster", type=Path, help="a cluster's folder: started and loaded if need be, and kept")
    add("--participants", type=int, default=100_000, help="in the tables")
    add("--visits", type=int, default=Tables.visits, help="for each participant, on average")
    add("--seed", type=int, default=1, help="for the rows")
    add("--statement-seed", type=int, default=1, help="for the questions' parameters")
    add("--timeout", type=int, default=60, help="seconds for each of Shellcube's statements")
    add("--print", action="store_true", help="only print the questions")
    return parser


@contextmanager
def _cluster(options: argparse.Namespace, tables: Tables) -> Iterator[Shellcube]:
    programs = options.bin.resolve()
    if options.cluster:
        cluster = Shellcube(programs, options.cluster, Observed(), programs)
        cluster.up()
        yield cluster
    else:
        with running_cluster(programs, tables.folder, Observed(), programs) as cluster:
            yield cluster


def _line(question: Question, trial: Trial) -> str:
    if trial.error:
        return f"{question.name:<36}ERROR  {trial.error}"
    return (
        f"{question.name:<36}{'WRONG' if trial.wrong else 'right'}"
        f"{1000 * trial.seconds:>10.1f}{1000 * trial.duckdb_s:>11.1f}"
        f"{trial.gateway_rows:>14,}{trial.answer_rows:>8,}"
        + ("" if trial.stays_on_nodes else "  streams")
        + (f"\n  {trial.wrong:.600}" if trial.wrong else "")
    )


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    chosen = [
        question
        for question in questions(options.statement_seed)
        if any(fnmatch(question.name, f"*{name}*") for name in options.names or [""])
    ]
    if not chosen:
        parser.error("no question has such a name; --print lists them")
    if options.print:
        print(*(f"-- {question.name}\n{question.sql};\n" for question in chosen), sep="\n")
        return 0

    tables = Tables(options.work, options.participants, options.seed, options.visits)
    trials = []
    with tables.open_duckdb() as database, _cluster(options, tables) as cluster:
        tables.load(cluster)
        url = cluster.url()
        print(f"{'':<41}{'ms':>10}{'DuckDB ms':>11}{'gateway rows':>14}{'answer':>8}")
        for question in chosen:
            with connect(url) as connection:
                connection.execute(f"SET statement_timeout = '{options.timeout}s'")
                trials.append(ask(question, connection, database))
            print(_line(question, trials[-1]), flush=True)

    right = [trial for trial in trials if not trial.error and not trial.wrong]
    failed = sum(bool(trial.error) for trial in trials)
    staying = sum(trial.stays_on_nodes for trial in right)
    print(f"{len(right)} right, {len(trials) - len(right) - failed} wrong, {failed} failed")
    print(f"{staying} ({staying / len(trials):.0%}) bring little more than their answer")
    print(f"{sum(trial.seconds <= trial.duckdb_s for trial in right)} are no slower than DuckDB")
    return int(len(right) < len(trials))


if __name__ == "__main__":
    sys.exit(main())
