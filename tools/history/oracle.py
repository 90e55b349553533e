"""What each epoch should hold, from the acknowledgements, and its answers, from DuckDB."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field

import duckdb

from history import workload
from history.record import Attempt, Record, Rows

NEVER = 2**62
# PostgreSQL's mode is the least of the commonest values, and DuckDB's is any of them.
_MODE = re.compile(r"mode\(\) WITHIN GROUP \(ORDER BY (\w+)\)")
_LEAST_MODE = r"list_min([(-e.value::int8, e.key) FOR e IN map_entries(histogram(\1))])[2]"


@dataclass
class Change:
    kind: str
    table: str
    subject: str
    attempts: list[Attempt] = field(default_factory=list)

    def __str__(self) -> str:
        return f"{self.kind} {self.subject} of {self.table}"

    @property
    def start(self) -> float:
        return min(attempt.start for attempt in self.attempts)

    @property
    def acknowledgements(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts if attempt.epoch is not None]

    @property
    def stated_epochs(self) -> set[int]:
        """A repeated load prints its batch's epoch, but a repeated erasure prints the latest."""
        telling = [one for one in self.attempts if self.kind == "load" or not one.repeat]
        return {attempt.epoch for attempt in telling if attempt.epoch is not None}


class Timeline:
    """The change that made each epoch, up to the first epoch that none accounts for."""

    def __init__(self, record: Record) -> None:
        changes: dict[tuple[str, str, str], Change] = {}
        for attempt in record.attempts:
            key = (attempt.kind, attempt.table, attempt.subject)
            changes.setdefault(key, Change(*key)).attempts.append(attempt)
        self.changes = sorted(changes.values(), key=lambda change: change.start)
        self.made_by = {min(c.stated_epochs): c for c in self.changes if c.stated_epochs}
        # Erasures are made one at a time, so those that never learnt their epochs fill the gaps.
        unplaced = [c for c in self.changes if c.acknowledgements and not c.stated_epochs]
        self.last = record.header.epoch
        while self.last + 1 in self.made_by or unplaced:
            self.last += 1
            if self.last not in self.made_by:
                self.made_by[self.last] = unplaced.pop(0)

    def contradictions(self) -> Iterator[str]:
        for change in self.changes:
            if len(change.stated_epochs) > 1:
                yield f"{change} was acknowledged as epochs {sorted(change.stated_epochs)}"
            for epoch in change.stated_epochs:
                if self.made_by.get(epoch, change) is not change:
                    yield f"epoch {epoch} was given to {change} and to {self.made_by[epoch]}"
        for epoch, change in self.made_by.items():
            if any(epoch > (attempt.epoch or 0) for attempt in change.acknowledgements):
                yield f"{change} was reported as done in no epoch of its own"


class Oracle:
    """Any thread may call answer()."""

    def __init__(self, record: Record, timeline: Timeline) -> None:
        self._database = duckdb.connect(config={"threads": 1})
        self._database.execute("CREATE TABLE changes (kind text, tab text, subject text, at_ int8)")
        changes = [(c.kind, c.table, c.subject, epoch) for epoch, c in timeline.made_by.items()]
        for epoch, change in timeline.made_by.items():
            if replaced := change.attempts[0].replaces:
                changes.append(("retract", change.table, replaced, epoch))
        self._database.executemany(
            "INSERT INTO changes SELECT $1, $2, unnest(string_split($3, ' ')), $4", changes
        )
        for table in workload.TABLES:
            self._database.execute(
                f"""CREATE TABLE all_{table} AS
                WITH own AS (FROM changes WHERE tab = '{table}'),
                  raw AS (SELECT *, split_part(parse_filename(filename), '.', 1) AS batch
                    FROM read_csv($1, columns = $2, header = true, auto_detect = false))
                SELECT raw.*, l.at_ AS born, coalesce(r.at_, {NEVER}) AS retracted,
                  coalesce(w.at_, {NEVER}) AS withdrawn FROM raw
                JOIN own l ON l.kind = 'load' AND l.subject = batch
                LEFT JOIN own r ON r.kind = 'retract' AND r.subject = batch
                LEFT JOIN own w ON w.kind = 'withdraw' AND w.subject = person::text""",
                [str(record.folder / "batches" / "*.csv.gz"), workload.columns(table)],
            )

    def answer(self, question: str, epoch: int, now: int = 0) -> Rows:
        """Sorted, and spelt as by PostgreSQL. A release also lacks those withdrawn by `now`."""
        held = f"born <= {epoch} AND {epoch} < retracted AND {max(epoch, now)} < withdrawn"
        tables = ", ".join(
            f"{table} AS (FROM all_{table} WHERE {held})" for table in workload.TABLES
        )
        sql = f"WITH {tables} {_MODE.sub(_LEAST_MODE, question)}"
        rows = self._database.cursor().execute(sql).fetchall()
        return sorted(([_spell(cell) for cell in row] for row in rows), key=str)


def _spell(cell: object) -> str | None:
    if isinstance(cell, float):
        return repr(cell).removesuffix(".0")
    return None if cell is None else str(cell)
