"""Analysts who send each statement to a random gateway, and record what comes back."""

import asyncio
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import product

from history.record import Answer, Log, ReleaseRead, Stall, Statement
from history.wire import FAILURES, Connection, ServerError
from history.workload import QUESTIONS

ANSWER_PATIENCE_S = 120
TRANSACTION_SHARE = 0.002
TRANSACTION_PAUSES_S = [0.1, 0.1, 1, 1, 8]  # The longest outlasts a clean-up's wait for pins.
RECONNECT_SHARE = 0.001
CACHING_SHARE = 0.2
RELEASE_SHARE = 0.05
NO_SUCH_RELEASE = "42704"


@dataclass
class Gateway:
    name: str
    url: str
    idle: list[Connection] = field(default_factory=list)
    clients: int = 0

    def close_idle(self) -> None:
        while self.idle:
            self.idle.pop().close()


class Clients:
    def __init__(self, log: Log, urls: dict[str, str], seed: int, releases: list[str]) -> None:
        """Another thread keeps `releases` up to date."""
        self._log = log
        self._releases = releases
        self._gateways = [Gateway(name, url) for name, url in urls.items()]
        self._chance = random.Random(f"clients {seed}")
        self._answers: dict[str, int] = {}

    async def run(self, count: int, rate: float, running: Callable[[], bool]) -> None:
        """Clients pause so as to send at most about `rate` statements a second between them."""

        async def client(number: int) -> None:
            while running():
                await asyncio.sleep(self._chance.expovariate(rate / count))
                # A gateway that hangs may hold only its share of the clients.
                share = count / len(self._gateways)
                gateway = self._chance.choice([g for g in self._gateways if g.clients < share])
                length = 3 if self._chance.random() < TRANSACTION_SHARE else 1
                questions = self._chance.choices(range(len(QUESTIONS)), k=length)
                release = None
                if self._chance.random() < RELEASE_SHARE and length == 1:
                    release = self._chance.choice([*self._releases] or [""])
                if not await self._visit(number, gateway, questions, release):
                    await asyncio.sleep(0.2)

        await asyncio.gather(*map(client, range(count)))

    async def ask_everything(self, patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        for gateway in self._gateways:
            for release, question in product([*self._releases, None], range(len(QUESTIONS))):
                while not await self._visit(0, gateway, [question], release):
                    if time.monotonic() > deadline:
                        self._log.write(Stall(self._log.now(), f"{gateway.name} does not answer"))
                        return
                    await asyncio.sleep(0.2)
            gateway.close_idle()

    async def _visit(
        self, client: int, gateway: Gateway, questions: list[int], release: str | None
    ) -> bool:
        """Sends one statement, or several in one transaction. Returns whether all succeeded."""
        statement = Statement(client, gateway.name, questions[0], self._log.now())
        if release:
            statement = ReleaseRead(**vars(statement), release=release)
        connection = None
        gateway.clients += 1
        try:
            async with asyncio.timeout(ANSWER_PATIENCE_S):
                connection = await self._connection(gateway)
                if len(questions) > 1:
                    await connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
                if release:
                    await connection.query(f"SET shellcube.release = '{release}'")
                await self._ask(connection, statement)
                if release:
                    await connection.query("RESET shellcube.release")
                pinned = (statement.epoch or 0, statement.start)
                for question in questions[1:]:
                    await asyncio.sleep(self._chance.choice(TRANSACTION_PAUSES_S))
                    statement = Statement(client, gateway.name, question, self._log.now())
                    statement.pinned = pinned
                    await self._ask(connection, statement)
            if len(questions) == 1 and self._chance.random() > RECONNECT_SHARE:
                gateway.idle.append(connection)
                connection = None
            return True
        except FAILURES as failure:
            if release and release not in self._releases and str(failure)[:5] == NO_SUCH_RELEASE:
                return False  # It has just been dropped.
            statement.end = self._log.now()
            statement.error = f"{type(failure).__name__}: {failure}"
            self._log.write(statement)
            if not isinstance(failure, ServerError) or str(failure).startswith("57P"):
                gateway.close_idle()  # They led to the same PostgreSQL, which has gone.
            return False
        finally:
            gateway.clients -= 1
            if connection:
                connection.close()

    async def _connection(self, gateway: Gateway) -> Connection:
        while gateway.idle:
            connection = gateway.idle.pop(self._chance.randrange(len(gateway.idle)))
            if not connection.is_lost():
                return connection
            connection.close()
        caching = "on" if self._chance.random() < CACHING_SHARE else "off"
        return await Connection.open(gateway.url, {"shellcube.result_cache": caching})

    async def _ask(self, connection: Connection, statement: Statement) -> None:
        labels = "shellcube.epoch()"
        if isinstance(statement, ReleaseRead):
            listing = f"shellcube.releases WHERE release = '{statement.release}'"
            labels += f", (SELECT changed FROM {listing})"
        sql = f"SELECT {labels}, * FROM ({QUESTIONS[statement.question]}) AS question"
        statement.start = self._log.now()
        rows = await connection.query(sql)
        statement.end = self._log.now()
        epochs = {row.pop(0) for row in rows}
        if len(epochs) == 1:
            statement.epoch = int(epochs.pop() or -1)
        if isinstance(statement, ReleaseRead):
            for row in rows:
                statement.changed = {"t": True, "f": False}.get(row.pop(0) or "")
        rows.sort(key=str)
        if (key := str(rows)) not in self._answers:
            self._answers[key] = len(self._answers)
            self._log.write(Answer(rows))
        statement.answer = self._answers[key]
        self._log.write(statement)
