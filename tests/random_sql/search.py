"""Judges the statements of a range of seeds, on several connections."""

import multiprocessing
import random
import re
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple

from psycopg import sql as quoting

from . import lenient, rules, tables
from .judge import ILL_FORMED, TOO_COSTLY, TOO_LATE, TOO_SLOW, Judge, Verdict
from .shrink import shrink
from .statements import random_statement

SEEDS_PER_TABLE = 50_000  # Then the facts change, and the audit log goes with the old cluster.
SEEDS_PER_TASK = 20
ON_THE_NODES, FROM_CUBES = "aggregated on the nodes", "read from a mini-cube"
SETTINGS = {
    "shellcube.use_cubes": ["on", "off"],
    "shellcube.result_cache": ["on", "off"],
    "shellcube.repartition_rows": ["0", "10", "100000"],
}


@dataclass(frozen=True)
class Options:
    rows: int = 72  # A subquery that stays in PostgreSQL can take a request for each.
    connections: int = 4
    settings: dict[str, list[str]] = field(default_factory=lambda: SETTINGS)
    without: tuple[str, ...] = ()
    shrinks: bool = True
    timeout_s: int = 20


class Trial(NamedTuple):
    seed: int
    verdict: Verdict
    placement: str  # Where the work was done, or "" if the statement wasn't judged or planned.
    settings: str
    sql: str  # Shrunk if it differs.

    def __str__(self):
        return (
            f"-- Seed {self.seed}: {self.verdict.kind}\n-- {self.settings}\n{self.sql};\n"
            f"-- Got:   {self.verdict.got}\n-- Right: {self.verdict.right}\n"
        )


def prepare(cluster, seed, options):
    """Fills an empty cluster for the seeds that share this one's table."""
    tables.fill(cluster, seed // SEEDS_PER_TABLE, options.rows)
    with cluster.connect() as connection:
        connection.execute("".join(lenient.definitions()))


def placement(plan):
    """Look-up tables are meant to be gathered, and so are the first rows of groups."""
    scans = re.findall(r"Table: .*?Path: [^\n]*", plan, re.S)
    scans = [scan for scan in scans if re.search(r"(Table:|Scan) facts\b", scan)]
    if not scans:
        return "no facts read" if plan else ""
    plan = "".join(scan for scan in scans if "Limit for Each Group" not in scan)
    if "streamed rows" not in plan:
        if "Path: cube" in plan:
            return FROM_CUBES
        if re.search(r"\bExchange\b", plan):
            return "exchanged between the nodes"
        return "grouped on the nodes, finished above" if "Not Pushed" in plan else ON_THE_NODES
    if "Not Pushed" in plan:
        return "streamed, for a form that the nodes lack"
    return "streamed, as the statement asks for facts"


def try_seed(judge, seed, options):
    statement = random_statement(seed, options.without)
    chooser = random.Random(f"settings {seed}")
    settings = " ".join(
        quoting.SQL("SET LOCAL {} = {};")
        .format(quoting.Identifier(*name.split(".")), chooser.choice(values))
        .as_string()
        for name, values in options.settings.items()
    )
    zone = judge.ours.zone = judge.ordinary.zone = chooser.choice(rules.ZONES)
    verdict = judge.verdict(statement, settings)
    judged = verdict.kind not in (ILL_FORMED.kind, TOO_COSTLY.kind, TOO_SLOW.kind)
    where = placement(judge.ours.plan(statement.sql(), settings)) if judged else ""
    if verdict.differs and options.shrinks and verdict.kind != TOO_LATE:
        verdicts = {statement: verdict}

        def still_differs(smaller):
            verdicts[smaller] = judge.verdict(smaller, settings)
            return verdicts[smaller].kind == verdict.kind

        statement = shrink(statement, still_differs)
        verdict = verdicts[statement]
    return Trial(seed, verdict, where, f"SET timezone = '{zone}'; {settings}", statement.sql())


_worker = {}


def _start_worker(url, options):
    judge = Judge(url, options.timeout_s, options.rows >= tables.LARGE)
    _worker.update(judge=judge, options=options)


def _try_seed(seed):
    return try_seed(_worker["judge"], seed, _worker["options"])


def search(cluster, seeds, options):
    """Yields a Trial for each seed, in order. The cluster must be prepared for them."""
    pool = ProcessPoolExecutor(
        options.connections,
        multiprocessing.get_context("spawn"),
        _start_worker,
        (cluster.url(), options),
    )
    try:
        yield from pool.map(_try_seed, seeds, chunksize=SEEDS_PER_TASK)
    finally:
        pool.shutdown(cancel_futures=True)


class Tally:
    def __init__(self):
        self.verdicts, self.placements, self.differences = Counter(), Counter(), []

    def add(self, trial):
        self.verdicts[trial.verdict.kind] += 1
        if trial.placement:
            self.placements[trial.placement] += 1
        if trial.verdict.differs:
            self.differences.append(trial)

    def share_unstreamed(self):
        """Of the statements that read facts, those that bring none to the gateway."""
        reading = self.placements.total() - self.placements["no facts read"]
        streaming = sum(n for name, n in self.placements.items() if name.startswith("streamed"))
        return 1 - streaming / reading

    def __str__(self):
        return "\n\n".join(
            "\n".join(
                f"{count:9} {count / counts.total():6.1%}  {name}"
                for name, count in counts.most_common()
            )
            for counts in (self.verdicts, self.placements)
        )
