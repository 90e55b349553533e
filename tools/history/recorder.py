"""Makes a record of a running cluster. It needs only Python's standard library."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass

from history import workload
from history.clients import Clients
from history.commands import Commands
from history.record import FORMAT, Ending, Header, Log, Stall
from history.savers import Savers
from history.writers import Writers

RECOVERY_PATIENCE_S = 180


@dataclass
class Traffic:
    seed: int
    clients: int
    rate: float
    load_pause_s: float
    saved_tables: int = 0


def record(log: Log, commands: Commands, traffic: Traffic, span: Callable[[Writers], None]) -> None:
    """Sends traffic until `span` returns, by when all faults must have ended."""
    for table in workload.TABLES:
        path = log.folder / f"{table}.toml"
        path.write_text(workload.schema(table))
        commands.run("create", path)
    status = commands.status()
    urls = {gateway["name"]: gateway["url"] for gateway in status["gateways"]}
    log.write(
        Header(FORMAT, traffic.seed, log.unix_time, status["epoch"], list(urls), workload.QUESTIONS)
    )
    writers = Writers(log, commands, traffic.seed, traffic.load_pause_s)
    clients = Clients(log, urls, traffic.seed, writers.releases)
    savers = Savers(log, commands, urls, traffic.saved_tables, traffic.seed)

    def change_and_disturb() -> None:
        span(writers)
        writers.finish(RECOVERY_PATIENCE_S)

    async def ask() -> None:
        changing = asyncio.create_task(asyncio.to_thread(change_and_disturb))
        await asyncio.gather(
            clients.run(traffic.clients, traffic.rate, lambda: not changing.done()),
            savers.run(lambda: not changing.done()),
        )
        await changing
        log.write(Ending(log.now()))
        await clients.ask_everything(RECOVERY_PATIENCE_S)
        await savers.read_everything(RECOVERY_PATIENCE_S)

    try:
        writers.start()
        asyncio.run(ask())
        _await_rest(log, commands)
    finally:
        writers.abandon()
        log.close()


def _await_rest(log: Log, commands: Commands) -> None:
    """Repair, moves, compaction and the purge of erased facts must all come to an end."""
    wanted = {"healthy": True, "purged": True, "misplaced_shards": 0, "shards_to_compact": 0}
    deadline = time.monotonic() + RECOVERY_PATIENCE_S
    while True:
        status = commands.status()
        if not (left := {key: status[key] for key in wanted if status[key] != wanted[key]}):
            return
        if time.monotonic() > deadline:
            log.write(Stall(log.now(), f"the cluster never rests: {left} {status['problems']}"))
            return
        time.sleep(0.5)
