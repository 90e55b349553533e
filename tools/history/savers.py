"""A team that replaces, appends to and reads its tables, each time through a random gateway."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable
from urllib.parse import urlsplit

from history.commands import Commands
from history.record import Log, Save, SavedRead, Stall
from history.wire import FAILURES, Connection, ServerError

TEAM = "history_team"
PATIENCE_S = 120
REPLACE_SHARE = 0.3
# These may end a transaction that has committed.
UNKNOWN = ("40003", "57P")
SHARES = 8


def rows_of(number: int) -> str:
    """What the save with that number adds."""
    return (
        f"SELECT {number} AS number, person AS who, sum(n)::bigint AS total FROM history_visits "
        f"WHERE person % {SHARES} = {number % SHARES} GROUP BY person"
    )


def summary_of(rows: str) -> str:
    return f"SELECT number, count(*) AS a, sum(total) AS b FROM {rows} GROUP BY 1"


def _statements(save: Save) -> list[str]:
    table, rows = f"{TEAM}.{save.table}", rows_of(save.number)
    if not save.replaces:
        return [f"INSERT INTO {table} {rows}"]
    storage = "USING heap" if save.table.startswith("ordinary") else ""
    return [
        f"CREATE TABLE {table}_next {storage} AS {rows}",
        f"DROP TABLE IF EXISTS {table}",
        f"ALTER TABLE {table}_next RENAME TO {save.table}",
    ]


class Savers:
    """Each table has one writer and one reader. Half of the tables are on the nodes."""

    def __init__(
        self, log: Log, commands: Commands, urls: dict[str, str], tables: int, seed: int
    ) -> None:
        self._log = log
        self._tables = [f"{('derived', 'ordinary')[n % 2]}_{n}" for n in range(tables)]
        self._chance = random.Random(f"savers {seed}")
        self._numbers = itertools.count()
        self._made: set[str] = set()
        self._urls: dict[str, list[str]] = {gateway: [] for gateway in urls}
        if not tables:
            return
        users = ["history_ana", "history_bo"]
        for user in users:
            password = commands.run("user add", user).split()[-1]
            for gateway, url in urls.items():
                parts = urlsplit(url)
                login = f"{user}:{password}@{parts.netloc.rpartition('@')[2]}"
                self._urls[gateway].append(parts._replace(netloc=login).geturl())
        commands.run("group add", TEAM, *users)
        commands.run("grant", "--group", TEAM, "--table", "history_visits")

    async def run(self, running: Callable[[], bool]) -> None:
        async def repeat(act: Callable[[str, str], Awaitable[bool]], table: str) -> None:
            while running():
                await act(table, self._chance.choice(list(self._urls)))
                await asyncio.sleep(self._chance.uniform(0, 0.5))

        acts = itertools.product((self._save, self._read), self._tables)
        await asyncio.gather(*itertools.starmap(repeat, acts))

    async def read_everything(self, patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        for table, gateway in itertools.product(sorted(self._made), self._urls):
            while not await self._read(table, gateway):
                if time.monotonic() > deadline:
                    self._log.write(Stall(self._log.now(), f"{gateway} does not show {table}"))
                    return
                await asyncio.sleep(0.2)

    async def _save(self, table: str, gateway: str) -> bool:
        replaces = table not in self._made or self._chance.random() < REPLACE_SHARE
        save = Save(table, gateway, next(self._numbers), replaces, self._log.now())

        async def transact(connection: Connection) -> None:
            await connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
            save.epoch = int((await connection.query("SELECT shellcube.epoch()"))[0][0] or "")
            for statement in _statements(save):
                await connection.query(statement)
            save.outcome = "unknown"
            try:
                await connection.query("COMMIT")
            except ServerError as error:
                save.outcome = "unknown" if str(error).startswith(UNKNOWN) else "refused"
                raise
            save.outcome = "committed"
            self._made.add(table)

        return await self._record(save, transact)

    async def _read(self, table: str, gateway: str) -> bool:
        read = SavedRead(table, gateway, self._log.now())

        async def ask(connection: Connection) -> None:
            read.rows = await connection.query(summary_of(f"{TEAM}.{table}"))

        return await self._record(read, ask)

    async def _record(
        self, event: Save | SavedRead, body: Callable[[Connection], Awaitable[None]]
    ) -> bool:
        try:
            async with asyncio.timeout(PATIENCE_S):
                connection = await Connection.open(
                    self._chance.choice(self._urls[event.gateway]), {}
                )
                try:
                    await body(connection)
                finally:
                    connection.close()
        except FAILURES as failure:
            event.error = f"{type(failure).__name__}: {failure}"
        event.end = self._log.now()
        self._log.write(event)
        return event.error is None
