"""Checks a record against each promise."""

import bisect
import functools
import itertools
import re
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from history.check_saved import check_saved
from history.lab import role_of
from history.oracle import Oracle, Timeline
from history.record import Record, Statement

STALL_S = 10  # How long a statement may wait while its faults are ones that it should outlive.
THREADS = 4
SHOWN = 5


def check(record: Record) -> dict[str, list[str]]:
    """Returns the violations of each promise that has any."""
    timeline = Timeline(record)
    oracle = Oracle(record, timeline)
    found = {
        "each change has one epoch": _epochs(record, timeline),
        "answers equal the raw facts": _answers(record, timeline, oracle),
        "a release changes only by withdrawals": _releases(record, timeline, oracle),
        "no older epoch after a newer": _order(record, timeline),
        "nothing saved is lost, stale or partial": check_saved(
            record, timeline, oracle, _floors(record)
        ),
        "queries continue": _availability(record),
        "loads go on, and the cluster recovers": _progress(record),
    }
    return {promise: listed for promise, lines in found.items() if (listed := list(lines))}


def _describe(statement: Statement) -> str:
    return (
        f"question {statement.question} on {statement.gateway}, "
        f"{statement.start:.3f} to {statement.end:.3f} s,"
    )


def _epochs(record: Record, timeline: Timeline) -> Iterator[str]:
    yield from timeline.contradictions()
    seen = max([*timeline.made_by, *(s.epoch or 0 for s in record.statements)])
    finished = record.ending and all(change.acknowledgements for change in timeline.changes)
    if finished and seen > timeline.last:
        yield f"no change accounts for epoch {timeline.last + 1}"
    starts = {epoch: change.start for epoch, change in timeline.made_by.items()}
    for statement in record.statements:
        if statement.end < starts.get(statement.epoch or -1, 0):
            yield f"{_describe(statement)} read epoch {statement.epoch} before its change began"


def _answers(record: Record, timeline: Timeline, oracle: Oracle) -> Iterator[str]:
    """A lost batch, a slice missed or counted twice, and a mix of epochs all show here."""
    different: dict[tuple[int, int, int], Statement] = {}
    for statement in record.statements:
        if statement.answer is None:
            continue
        if statement.epoch is None:
            yield f"{_describe(statement)} had no rows, or rows of several epochs"
        elif statement.epoch <= timeline.last:
            different.setdefault((statement.question, statement.epoch, statement.answer), statement)

    def compare(key: tuple[int, int, int]) -> str | None:
        question, epoch, answer = key
        expected = oracle.answer(record.header.questions[question], epoch)
        if (rows := record.answers[answer].rows) == expected:
            return None
        return f"{_describe(different[key])} gave {rows} at epoch {epoch}, not {expected}"

    with ThreadPoolExecutor(THREADS) as pool:
        yield from filter(None, pool.map(compare, different))


def _floors(record: Record) -> Callable[[float], int]:
    """Gives the highest epoch that had been acknowledged or read by a time."""
    outcomes = itertools.chain(record.statements, record.attempts)
    known = sorted((one.end, one.epoch) for one in outcomes if one.epoch is not None)  # type: ignore[attr-defined]
    times = [time for time, _ in known]
    highest = list(itertools.accumulate((epoch for _, epoch in known), max, initial=0))
    return lambda time: int(highest[bisect.bisect_left(times, time)])


def _releases(record: Record, timeline: Timeline, oracle: Oracle) -> Iterator[str]:
    """A read lacks everybody withdrawn before it began, and nobody withdrawn after it ended."""
    floor, answer = _floors(record), functools.cache(oracle.answer)
    named = {release.name: release for release in record.releases}
    withdrawals = {at: c.start for at, c in timeline.made_by.items() if c.kind == "withdraw"}
    for release in record.releases:
        if release.epoch < (least := floor(release.start)):
            yield f"release {release.name} got epoch {release.epoch} after {least} was known"
    for read in record.release_reads:
        if read.answer is None or floor(read.end) > timeline.last:
            continue
        epoch, rows = named[read.release].epoch, record.answers[read.answer].rows
        question = record.header.questions[read.question]
        least = max([epoch, *(at for at in withdrawals if at <= floor(read.start))])
        possible = [at for at, start in withdrawals.items() if at > least and start < read.end]
        if read.epoch != epoch:
            yield f"{_describe(read)} read epoch {read.epoch} for {read.release}, which is {epoch}"
        elif not any(rows == answer(question, epoch, now) for now in [least, *possible]):
            expected = answer(question, epoch, least)
            yield f"{_describe(read)} gave {rows} for {read.release}, not {expected}"
        elif read.changed is False and rows != answer(question, epoch, epoch):
            yield f"{_describe(read)} was told that {read.release} has not changed"
        elif read.changed and least == epoch and not possible:
            yield f"{_describe(read)} was told that {read.release} has changed"


def _order(record: Record, timeline: Timeline) -> Iterator[str]:
    """Whatever begins after an epoch was acknowledged or read must see it, on any gateway."""
    floor = _floors(record)
    for statement in record.statements:
        if (epoch := statement.epoch) is None:
            continue
        if statement.pinned:
            if epoch != statement.pinned[0]:
                yield f"{_describe(statement)} left its epoch {statement.pinned[0]} for {epoch}"
        elif epoch < (least := floor(statement.start)):
            yield f"{_describe(statement)} read epoch {epoch} after {least} was known"
    for epoch, change in timeline.made_by.items():
        if epoch <= (least := floor(change.start)):
            yield f"{change} got epoch {epoch} after {least} was known"


def _availability(record: Record) -> Iterator[str]:
    windows = sorted(record.windows, key=lambda window: (window.gateway, window.start))
    starts = [(window.gateway, window.start) for window in windows]
    for statement in [*record.statements, *record.release_reads]:
        began = statement.pinned[1] if statement.pinned else statement.start
        index = bisect.bisect_right(starts, (statement.gateway, began)) - 1
        if index < 0 or statement.gateway != (window := windows[index]).gateway:
            continue
        if statement.error and statement.end <= window.end:
            yield f"{_describe(statement)} failed with {statement.error}"
        elif min(statement.end, window.end) - statement.start > STALL_S:
            yield f"{_describe(statement)} waited over {STALL_S} s"


def _progress(record: Record) -> Iterator[str]:
    for stall in record.stalls:
        yield f"at {stall.time:.3f} s: {stall.what}"
    if not record.ending:
        yield "the record is unfinished"


def report(record: Record, violations: dict[str, list[str]]) -> str:
    timeline = Timeline(record)
    checked = sum(s.epoch is not None and s.epoch <= timeline.last for s in record.statements)
    errors = Counter(re.sub(r"\b\d{1,4}\b", "N", s.error) for s in record.statements if s.error)
    made = timeline.made_by.values()
    changes = Counter("replace" if c.attempts[0].replaces else c.kind for c in made)
    targets = Counter("several" if " " in f.target else role_of(f.target) for f in record.faults)
    repeated = sum(attempt.epoch is None for attempt in record.attempts)
    lines = [
        f"seed {record.header.seed}: {checked} answers checked, over {changes.total()} epochs",
        f"changes: {_counts(changes)}; {repeated} attempts were not acknowledged",
        f"{sum(read.answer is not None for read in record.release_reads)} answers checked "
        f"from {len(record.releases)} releases",
        f"{sum(read.rows is not None for read in record.saved_reads)} answers checked from saves: "
        f"{_counts(Counter(save.outcome for save in record.saves))}",
        f"{errors.total()} statements failed",
        *(f"  {count} {error[:160]}" for error, count in errors.most_common(3 * SHOWN)),
        f"{len(record.faults)} faults: {_counts(Counter(f.kind for f in record.faults))}",
        f"  on: {_counts(targets)}",
        f"  during: {_counts(Counter(work for f in record.faults for work in f.during))}",
    ]
    for promise, found in violations.items():
        lines.append(f"VIOLATED, {len(found)} times: {promise}")
        lines += [f"  {line}" for line in found[:SHOWN]]
    return "\n".join(lines if violations else [*lines, "no violation"])


def _counts(counter: Counter[str]) -> str:
    return ", ".join(f"{name} {count}" for name, count in counter.most_common()) or "none"
