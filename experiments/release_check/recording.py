"""Makes a record, of a new local cluster under faults or of one that others disturb."""

import contextlib
import json
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import final_check
import psycopg
from final_check import notes

from harness import BIN
from history import faults, recorder, workload
from history.clients import Clients, Gateway
from history.lab import Lab, enter_namespaces
from history.record import Log
from history.wire import Connection
from history.writers import Writers
from release_check import ledger, racks, standby

SAVED_TABLES = ["derived_0", "ordinary_1"]
EXCHANGING = "SET shellcube.repartition_rows = 1000; SET shellcube.disabled_passes = gather_tables"

workload.QUESTIONS += [
    "SELECT region, count(*) AS a, sum(d) AS b, max(d) AS c FROM (SELECT region, n - lag(n) OVER "
    "(PARTITION BY site, visit_year ORDER BY n) AS d FROM history_visits) AS s GROUP BY 1",
    "SELECT sex, count(*) AS a, sum(r) AS b FROM (SELECT sex, rank() OVER "
    "(PARTITION BY visit_year ORDER BY n) AS r FROM history_labs) AS s GROUP BY 1",
    "SELECT v.region, count(*) AS a, sum(l.n) AS b FROM history_visits v "
    "LEFT JOIN history_labs l ON l.n = v.n AND l.person <> v.person GROUP BY 1",
    "SELECT k, count(*) AS a, sum(total) AS b FROM "
    "(SELECT n, count(*) AS k, sum(cost) AS total FROM history_visits GROUP BY 1) AS s GROUP BY 1",
]


class ExchangingClients(Clients):
    async def _connection(self, gateway: Gateway) -> Connection:
        idle = list(gateway.idle)
        connection = await super()._connection(gateway)
        if connection not in idle:
            await connection.query(EXCHANGING)
        return connection


@contextlib.contextmanager
def _logging(folder: Path) -> Iterator[Log]:
    os.environ["SHELLCUBE_LEARN_EVERY_S"] = "20"
    workload.write_facts = final_check.write_facts
    recorder.Writers, recorder.Savers = standby.StandbyWriters, ledger.LedgerSavers
    recorder.Clients = ExchangingClients
    try:
        yield Log(folder)
    finally:
        (folder / "notes.json").write_text(json.dumps(notes))


def _record(log: Log, lab: Lab, options: Any, disturb: Callable[[Writers], None]) -> None:
    def span(writers: Writers) -> None:
        with psycopg.connect(lab.status()["gateways"][0]["url"], autocommit=True) as session:
            session.execute(EXCHANGING)
            plans = [session.execute(f"EXPLAIN {sql}").fetchall() for sql in workload.QUESTIONS]
        notes["exchanges"] = [n for n, plan in enumerate(plans) if "Exchange " in str(plan)]
        print("recording", flush=True)
        notes["span"] = [log.now(), log.now() + options.seconds]
        disturb(writers)
        notes["span"][1] = log.now()

    numbers = options.seed, options.clients, options.rate, options.pause, len(SAVED_TABLES)
    with Lab(BIN / "shellcube", log.folder / "standby", isolated=False, nodes=3) as second:
        standby.StandbyWriters.standby = second
        recorder.record(log, lab, recorder.Traffic(*numbers), span)
        standby.take_over(lab, second, log, SAVED_TABLES)


def _is_running(log: Log) -> bool:
    return log.now() < notes["span"][1] and not (log.folder / "stop").exists()


def record(folder: Path, options: Any) -> None:
    def wait(_: Writers) -> None:
        while _is_running(log):
            time.sleep(0.2)

    with _logging(folder) as log:
        _record(log, Lab(BIN / "shellcube", options.cluster, isolated=False), options, wait)


def run(folder: Path, options: Any) -> None:
    def disturb(writers: Writers) -> None:
        nemesis = racks.RackNemesis(lab, log, options.seed, options.faults)
        nemesis.run(writers, lambda: _is_running(log))

    assert enter_namespaces(), "It needs root, nftables and iproute2."
    faults.mark_connections()
    with _logging(folder) as log:
        with racks.RackedLab(BIN / "shellcube", folder / "cluster", True, options.nodes) as lab:
            lab.label_racks()
            _record(log, lab, options, disturb)
            notes["with releases"] = final_check.labels_on_disks(lab)
            for release in lab.status()["releases"]:
                lab.run("release drop", release["name"])
            deadline = time.monotonic() + recorder.RECOVERY_PATIENCE_S
            while not lab.status()["purged"] and time.monotonic() < deadline:
                time.sleep(0.5)
            notes["without releases"] = final_check.labels_on_disks(lab)
        final_check.restore(folder, notes["backups"][len(notes["backups"]) // 2])
