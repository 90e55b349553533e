"""Adds faults injected from outside to a record, with the availability that they allow."""

import bisect
import json
from pathlib import Path

from history.lab import role_of
from history.nemesis import LOAD_PATIENCE_S, TOLERATED
from history.record import Fault, Record, Stall, Window

RECOVERY_S = 10  # How long after its fault a member still counts as hit.
TICK_S = 0.25


def add_faults(record: Record, files: list[Path]) -> None:
    """Each line is a JSON object with `kind`, `target`, and `start` and `end` in Unix seconds.

    A target is members' names, parted by spaces. The files must list every fault.
    """
    for path in files:
        for line in path.read_text().splitlines():
            fault = Fault(**json.loads(line))
            fault.start -= record.header.unix_time
            fault.end -= record.header.unix_time
            record.faults.append(fault)
    end = max(statement.end for statement in record.statements)
    hit: list[set[str]] = [set() for _ in range(int(end / TICK_S) + 1)]
    for fault in record.faults:
        first, last = fault.start / TICK_S - 1, (fault.end + RECOVERY_S) / TICK_S + 1
        for names in hit[max(0, int(first)) : max(0, int(last))]:
            names.update(fault.target.split())
    for gateway in record.header.gateways:
        fit = [gateway not in names and _count(names, "node") <= TOLERATED for names in hit]
        record.windows += [Window(gateway, *span) for span in _spans(fit)]
    fit = [max(_count(names, "node"), _count(names, "catalog")) <= TOLERATED for names in hit]
    record.stalls += _stalled_loads(record, _spans(fit))


def _count(names: set[str], role: str) -> int:
    return sum(role_of(name) == role for name in names)


def _spans(fit: list[bool]) -> list[tuple[float, float]]:
    padded = [False, *fit, False]
    edges = [tick * TICK_S for tick in range(len(fit) + 1) if padded[tick] != padded[tick + 1]]
    return list(zip(edges[::2], edges[1::2], strict=True))


def _stalled_loads(record: Record, spans: list[tuple[float, float]]) -> list[Stall]:
    loads = [one for one in record.attempts if one.kind == "load"]
    done = sorted({one.subject: one.end for one in reversed(loads) if one.epoch}.values())
    last = max(one.end for one in loads)
    return [
        Stall(time, f"under three batches in {LOAD_PATIENCE_S} s")
        for start, end in spans
        for time in [start, *done]
        if start <= time <= min(end, last) - LOAD_PATIENCE_S
        and bisect.bisect(done, time + LOAD_PATIENCE_S) - bisect.bisect(done, time) < 3
    ]
