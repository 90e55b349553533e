"""Checks each read of a saved table against the saves that had begun, and those that were known."""

import functools
import math
from collections.abc import Callable, Iterator

from history.oracle import Oracle, Timeline
from history.record import Record, Save, SavedRead
from history.savers import rows_of, summary_of


def check_saved(
    record: Record, timeline: Timeline, oracle: Oracle, floor: Callable[[float], int]
) -> Iterator[str]:
    """`floor` gives the highest epoch that had been acknowledged or read by a time."""
    saves = {save.number: save for save in record.saves}
    reads = [read for read in record.saved_reads if read.rows is not None]
    # By when each had surely committed.
    known = {n: save.end if save.outcome == "committed" else math.inf for n, save in saves.items()}
    for read in reads:
        for number in _numbers(read):
            known[number] = min(known[number], read.end)
    withdrawals = {at: c.start for at, c in timeline.made_by.items() if c.kind == "withdraw"}
    answer = functools.cache(oracle.answer)

    for read in reads:
        what = f"{read.table} on {read.gateway}, {read.start:.3f} to {read.end:.3f} s,"
        seen = [saves[number] for number in _numbers(read)]
        before = [s for s in record.saves if s.table == read.table and known[s.number] < read.start]
        yield from (f"{what} {flaw}" for flaw in _flaws(read, seen, before, known))
        if floor(read.end) > timeline.last or any((s.epoch or 0) > timeline.last for s in seen):
            continue
        least = max([0, *(at for at in withdrawals if at <= floor(read.start))])
        possible = [at for at, start in withdrawals.items() if at > least and start < read.end]
        for save, row in zip(seen, read.rows or [], strict=True):
            question = summary_of(f"({rows_of(save.number)})")
            if all([row] != answer(question, save.epoch or 0, now) for now in [least, *possible]):
                yield f"{what} gave {row}, not {answer(question, save.epoch or 0, least)}"


def _numbers(read: SavedRead) -> list[int]:
    return [int(row[0] or "") for row in read.rows or []]


def _flaws(
    read: SavedRead, seen: list[Save], before: list[Save], known: dict[int, float]
) -> Iterator[str]:
    for save in seen:
        if save.outcome == "refused" or save.start > read.end or save.table != read.table:
            yield f"had save {save.number}, which had not been made"
    bases = [save for save in seen if save.replaces]
    if len(bases) != 1:
        yield f"had {len(bases)} saves that replace it"
        return
    [base] = bases
    for save in seen:
        if known[save.number] < base.start:
            yield f"had save {save.number}, which {base.number} replaced"
    for save in before:
        if save.start > known[base.number] and save not in seen:
            yield f"lacked save {save.number}"
