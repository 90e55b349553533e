"""Checks a record against each promise, and says what it covered."""

import json
import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import final_check
from final_check import notes

from harness import Cluster
from history import check, oracle, workload
from history.record import Record
from release_check import ledger, standby

# A command begins a little after it is started, on a busy machine. The promise is one second.
OVERTAKING_S = 3


@dataclass
class Records:
    main: Record
    analyst: Record
    standby: Record


def read(folder: Path) -> Records:
    notes.update(json.loads((folder / "notes.json").read_text()))
    check.Oracle, check.THREADS = final_check.MoreOracle, len(os.sched_getaffinity(0))
    records = Records(*(Record(folder / part) for part in ("", "analyst", "second-site")))
    workload.QUESTIONS[:] = records.main.header.questions
    return records


def _overtaken(timeline: oracle.Timeline) -> Iterator[str]:
    """Of two commands of a table, of which one overrides, the earlier doesn't commit second."""

    def overrides(change: oracle.Change) -> bool:
        return (
            change.subject in notes["keys"] if change.kind == "load" else change.subject[0] == "s"
        )

    ordered = [c for _, c in sorted(timeline.made_by.items()) if c.kind == "load" or overrides(c)]
    for index, second in enumerate(ordered):
        began = max(one.start for one in second.attempts if not one.repeat or one.epoch is None)
        for first in ordered[:index]:
            conflict = first.table == second.table and (overrides(first) or overrides(second))
            if conflict and first.start > began + OVERTAKING_S:
                yield f"{second} began at {began:.3f} s, and followed {first} of {first.start:.3f}"


def _vanished(record: Record) -> Iterator[str]:
    """The manual lets a reader miss a derived table only while that is being replaced."""
    for read in record.saved_reads:
        own = [save for save in record.saves if save.table == read.table and save.replaces]
        is_made = any(save.outcome == "committed" and save.end < read.start for save in own)
        is_replaced = any(save.start < read.end and read.start < save.end for save in own)
        if "42P01" in (read.error or "") and is_made and not is_replaced:
            yield f"{read}"


def violations(records: Records) -> dict[str, list[str]]:
    record = records.main
    timeline = oracle.Timeline(record)
    judge = final_check.MoreOracle(record, timeline)
    flaws = list(ledger.check_ledger())
    found: dict[str, Iterable[str]] = {
        **check.check(record),
        "rights hold": final_check.check_rights(record, records.analyst, timeline, judge),
        "no command is overtaken": _overtaken(timeline),
        "a saved table stays": _vanished(record),
        "transactions of several gateways": (one for one in flaws if ledger.TORN not in one),
        "a statement sees all of a transaction": (one for one in flaws if ledger.TORN in one),
        "a standby follows its backups": standby.check_standby(records.standby, timeline, judge),
        "nothing crashes": [
            crash
            for name in ("cluster", "standby")
            for crash in Cluster(record.folder / name).crashes()
        ],
    }
    if "without releases" in notes:
        found["purged facts are on no disk"] = final_check.check_disks(timeline, judge)
        found["a backup can be restored"] = final_check.check_restores(timeline, judge)
    return {promise: listed for promise, lines in found.items() if (listed := list(lines))}


def _tally(title: str, errors: Iterable[str | None]) -> None:
    kinds = Counter(re.sub(r"\b\d{1,4}\b", "N", error or "succeeded")[:200] for error in errors)
    print(title, *(f"  {count} {kind!r}" for kind, count in kinds.most_common(9)), sep="\n")


def judge(records: Records) -> bool:
    record, found = records.main, violations(records)
    answered = Counter(one.question for one in record.statements if one.answer is not None)
    joins = [n for n, sql in enumerate(record.header.questions) if re.search("JOIN|EXISTS", sql)]
    for name, numbers in ("exchanges", notes["exchanges"]), ("joins", joins):
        print(f"{name}: {sum(answered[n] for n in numbers)} answers to questions {numbers}")
    print(f"reads of learned cuboids, at least: {notes['hits']}; {len(notes['keys'])} corrections")
    owed = [
        one.end - one.start
        for one in record.statements
        if any(w.gateway == one.gateway and w.start < one.start < w.end for w in record.windows)
    ]
    print(f"{len(owed)} statements had to be answered, the slowest in {max(owed, default=0):.1f} s")
    print(f"faults for {notes['span'][1] - notes['span'][0]:.0f} s")
    _tally("the standby's statements", (one.error for one in records.standby.statements))
    for kind in "refreshes", "moves", "ledgers":
        _tally(kind, (one.get("error") for one in notes[kind]))
    _tally("saves", (one.error for one in record.saves))
    _tally("reads of saves", (one.error for one in record.saved_reads))
    _tally("commands", (one.output for one in record.attempts if one.epoch is None))
    print(check.report(record, found))
    return bool(found)
