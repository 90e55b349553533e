"""Transfers between accounts of a team's table, through several gateways at once."""

import asyncio
import bisect
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from final_check import notes

from history.savers import PATIENCE_S, TEAM, UNKNOWN, Savers
from history.wire import FAILURES, Connection, ServerError

ACCOUNTS = 6
WRITERS = 3
TORN = "in only one of their two tables"
# `moves` is an ordinary table, and `marks` a derived one.
SET_UP = f"""CREATE TABLE {TEAM}.accounts (account integer PRIMARY KEY, balance bigint);
INSERT INTO {TEAM}.accounts SELECT generate_series(0, {ACCOUNTS - 1}), 0;
CREATE TABLE {TEAM}.moves (move integer PRIMARY KEY);
CREATE TABLE {TEAM}.marks AS SELECT -1 AS move, count(*) AS facts FROM history_visits"""
READ = f"""SELECT (SELECT string_agg(balance::text, ' ' ORDER BY account) FROM {TEAM}.accounts),
(SELECT string_agg(move::text, ' ') FROM {TEAM}.moves),
(SELECT string_agg(move::text, ' ') FROM {TEAM}.marks WHERE move >= 0)"""

notes |= {"moves": [], "ledgers": []}


def effects(move: int) -> list[tuple[int, int]]:
    payer = move % ACCOUNTS
    return sorted([(payer, -move), ((payer + 1 + move // 7 % (ACCOUNTS - 1)) % ACCOUNTS, move)])


def is_marked(move: int) -> bool:
    return move % 3 == 0


class LedgerSavers(Savers):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._moves = itertools.count(1)
        self._doubted: set[str] = set()
        asyncio.run(self._set_up())

    async def _set_up(self) -> None:
        connection = await Connection.open(next(iter(self._urls.values()))[0], {})
        await connection.query(SET_UP)
        connection.close()

    async def run(self, running: Callable[[], bool]) -> None:
        async def repeat(act: Callable[[str], Any], pause_s: float) -> None:
            while running():
                is_done = await act(self._chance.choice(list(self._urls)))
                await asyncio.sleep(self._chance.uniform(0, pause_s if is_done else 0.4))

        movers = [repeat(self._move, 0.4) for _ in range(WRITERS)]
        await asyncio.gather(super().run(running), *movers, repeat(self._read_ledger, 0.3))

    async def read_everything(self, patience_s: float) -> None:
        await super().read_everything(patience_s)
        for gateway in self._urls:
            await self._read_ledger(gateway)

    async def _save(self, table: str, gateway: str) -> bool:
        """After a failure it reads first, so that no replacement can hide a lost save."""
        if table in self._doubted and table in self._made and not await self._read(table, gateway):
            return False
        is_saved = await super()._save(table, gateway)
        self._doubted.discard(table) if is_saved else self._doubted.add(table)
        return is_saved

    async def _move(self, gateway: str) -> bool:
        event = {"move": (move := next(self._moves)), "outcome": "refused"}

        async def transact(connection: Connection) -> None:
            await connection.query("BEGIN")
            for account, amount in effects(move):
                change = f"balance = balance + {amount} WHERE account = {account}"
                await connection.query(f"UPDATE {TEAM}.accounts SET {change}")
            await connection.query(f"INSERT INTO {TEAM}.moves VALUES ({move})")
            if is_marked(move):
                rows = f"SELECT {move}, count(*) FROM history_visits"
                await connection.query(f"INSERT INTO {TEAM}.marks {rows}")
            event["outcome"] = "unknown"
            try:
                await connection.query("COMMIT")
            except ServerError as error:
                event["outcome"] = "unknown" if str(error).startswith(UNKNOWN) else "refused"
                raise
            event["outcome"] = "committed"

        return await self._note("moves", event, gateway, transact)

    async def _read_ledger(self, gateway: str) -> bool:
        event: dict[str, Any] = {}

        async def ask(connection: Connection) -> None:
            [event["row"]] = await connection.query(READ)

        return await self._note("ledgers", event, gateway, ask)

    async def _note(self, kind: str, event: dict[str, Any], gateway: str, body: Any) -> bool:
        event |= {"gateway": gateway, "start": self._log.now()}
        try:
            async with asyncio.timeout(PATIENCE_S):
                connection = await Connection.open(self._chance.choice(self._urls[gateway]), {})
                try:
                    await body(connection)
                finally:
                    connection.close()
        except FAILURES as failure:
            event["error"] = f"{type(failure).__name__}: {failure}"
        notes[kind].append(event | {"end": self._log.now()})
        return "error" not in event


def check_ledger() -> Iterator[str]:
    """A read has each move that was known before it, none that was refused, and their sums."""
    moves = {event["move"]: event for event in notes["moves"]}
    reads = [
        (read, *([int(word) for word in (cell or "").split()] for cell in read["row"]))
        for read in notes["ledgers"]
        if "row" in read
    ]
    known = {n: e["end"] if e["outcome"] == "committed" else math.inf for n, e in moves.items()}
    for read, _, listed, marked in reads:
        for move in {*listed, *marked}:
            known[move] = min(known[move], read["end"])
    ordered = sorted(known, key=known.__getitem__)
    for read, balances, listed, marked in reads:
        what = f"the ledger on {read['gateway']}, {read['start']:.3f} to {read['end']:.3f} s,"
        owed = set(ordered[: bisect.bisect_left(ordered, read["start"], key=known.__getitem__)])
        if lacking := (owed - {*listed}) | ({*filter(is_marked, owed)} - {*marked}):
            yield f"{what} lacked moves {sorted(lacking)[:5]}"
        for move in {*listed, *marked}:
            if moves[move]["outcome"] == "refused" or moves[move]["start"] > read["end"]:
                yield f"{what} had move {move}, which had not been made"
        sums: Counter[int] = Counter()
        for account, amount in itertools.chain.from_iterable(map(effects, listed)):
            sums[account] += amount
        if balances != [sums[account] for account in range(ACCOUNTS)]:
            yield f"{what} had balances {balances}, and moves that give {sums}"
        if len({*marked}) != len(marked):
            yield f"{what} had a mark twice"
        if torn := {*filter(is_marked, listed)} ^ {*marked}:
            yield f"{what} had moves {sorted(torn)} {TORN}"
    if not notes["ledgers"] or "row" not in notes["ledgers"][-1]:
        yield "the ledger could not be read at the end"
