"""Analysts append, replace and read through two gateways while members die, and each answer is
checked against what had been acknowledged, and what had been begun, at the time."""

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import psycopg
import pytest

from harness import wait_until
from history.check import check
from history.commands import Commands
from history.record import Log, Record
from history.recorder import Traffic
from history.recorder import record as make_record
from history.savers import TEAM
from saved_schemas import dump, new_analyst, replace_gateway
from small_table import fill, load_small

ROWS = 3  # Of each transaction.
REFUSALS = {"40001", "08006"}


@dataclass
class History:
    begun: set = field(default_factory=set)
    acknowledged: set = field(default_factory=set)
    refused: set = field(default_factory=set)
    reads: int = 0


def writing(number, draw):
    """Each adds its rows to `log` and its number to `numbers`, whichever way."""
    sql = f"""INSERT INTO log SELECT {number}, 500 + g FROM generate_series(1, {ROWS}) g;
              INSERT INTO numbers VALUES ({number})"""
    return sql + draw.choice(
        [
            "",
            "",
            "; UPDATE log SET participant_id = participant_id",
            f"; COMMENT ON TABLE log IS '{number}'",
            f"; ALTER TABLE numbers ADD c{number} int; ALTER TABLE numbers DROP c{number}",
        ]
    )


def test_nothing_is_lost_stale_or_partial(make_cluster):
    cluster = fill(make_cluster(nodes=4, disks=1, gateways=2))
    name, connect = new_analyst(cluster)
    with connect(0) as session:
        session.execute("""
            CREATE TABLE log (number int, participant_id int); CREATE TABLE numbers (number int);
            CREATE VIEW counts AS SELECT number, log.count, numbers.count AS entries
            FROM (SELECT number, count(*) FROM log GROUP BY 1) log
              FULL JOIN (SELECT number, count(*) FROM numbers GROUP BY 1) numbers USING (number)""")
    history, numbers, is_over = History(), itertools.count(), threading.Event()

    def read(session):
        acknowledged = set(history.acknowledged)
        rows = session.execute("TABLE counts").fetchall()
        seen = {row[0] for row in rows}
        assert all(row[1:] == (ROWS, 1) for row in rows)
        assert acknowledged <= seen <= history.begun - history.refused
        history.reads += 1

    def write(session, draw):
        history.begun.add(number := next(numbers))
        try:
            session.execute(writing(number, draw))
        except psycopg.Error as error:
            if error.sqlstate in REFUSALS:
                history.refused.add(number)
            raise
        history.acknowledged.add(number)

    def work(seed):
        draw = random.Random(seed)
        while not is_over.wait(0.02):
            try:
                with connect(draw.randrange(2)) as session:
                    for _ in range(4):
                        write(session, draw) if seed < 2 else read(session)
            except psycopg.Error as error:
                # A broken connection has no code. Writers on two gateways may deadlock with a copy.
                assert error.sqlstate in {None, "40003", "40P01", "57P01", *REFUSALS}, error

    def await_progress():
        writes, reads = len(history.acknowledged) + 5, history.reads + 5
        wait_until(
            lambda: (
                any(worker.done() for worker in workers)
                or (len(history.acknowledged) >= writes and history.reads >= reads)
            )
        )

    faults = [
        lambda: cluster.restart("gateway-0"),
        lambda: load_small(cluster, "night"),
        lambda: cluster.restart("node-1"),
        lambda: cluster.run("withdraw", "--table", "visits", 7),
        lambda: replace_gateway(cluster, 1),
    ]
    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(work, seed) for seed in range(4)]
        try:
            for fault in faults:
                await_progress()
                fault()
            await_progress()
        finally:
            is_over.set()
    for worker in workers:
        worker.result()
    wait_until(lambda: dump(cluster, name, 0) == dump(cluster, name, 1))
    for gateway in 0, 1:
        with connect(gateway) as session:
            read(session)


@pytest.fixture(scope="module")
def folder(make_module_cluster, tmp_path_factory):
    """A record of a team's derived and ordinary tables, beside loads, withdrawals and faults."""
    cluster = make_module_cluster(nodes=4, disks=1, gateways=2)
    log = Log(tmp_path_factory.mktemp("record"))

    def await_saves(more):
        """Until each table has been seen with so many later saves."""
        seen = {"derived_0": set(), "ordinary_1": set()}

        def has_seen_enough():
            for table, numbers in seen.items():
                with contextlib.suppress(psycopg.Error):
                    numbers.update(cluster.query(f"SELECT max(number) FROM {TEAM}.{table}"))
            return all(len(numbers) > more for numbers in seen.values())

        wait_until(has_seen_enough, 240)

    def span(_):
        for fault in lambda: cluster.restart("node-1"), lambda: replace_gateway(cluster, 1):
            await_saves(3)
            fault()
        await_saves(3)

    traffic = Traffic(seed=1, clients=2, rate=10, load_pause_s=0.5, saved_tables=2)
    make_record(log, Commands(cluster.program, cluster.folder), traffic, span)
    return log.folder


def test_a_recorded_team_loses_nothing(folder):
    assert check(Record(folder)) == {}


@pytest.mark.parametrize("flaw", ["stale", "partial", "refused"])
def test_the_checker_catches_a_planted_flaw(folder, flaw):
    record = Record(folder)
    last = record.saved_reads[-1]
    if flaw == "stale":
        last.rows = next(r.rows for r in record.saved_reads if r.rows and r.table == last.table)
    elif flaw == "partial":
        last.rows[0][1] = "1"
    else:
        next(s for s in record.saves if str(s.number) == last.rows[0][0]).outcome = "refused"
    assert list(check(record)) == ["nothing saved is lost, stale or partial"]
