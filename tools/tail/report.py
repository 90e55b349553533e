"""A run's results as text."""

import math
from collections.abc import Iterable, Iterator, Sequence
from statistics import fmean
from typing import Any

from tail.machine import Sample

Result = dict[str, Any]
CPU = ("user", "niced", "kernel", "idle")
SHOWN_FAULTS = 5


def table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> Iterator[str]:
    for row in (headings, ["---"] * len(headings), *rows):
        yield f"| {' | '.join(map(str, row))} |"


def _seconds(value: float) -> str:
    return f"{value:.2f}" if math.isfinite(value) else "miss"


def _note(result: Result) -> str:
    if "commit" in result:
        return f"committed in {result['commit'] - result['start']:.0f} s"
    if "three_copies_s" not in result:
        return ""
    took = result["three_copies_s"]
    return "not repaired in time" if took is None else f"three copies in {took:.0f} s"


def speeds(results: Sequence[Result]) -> Iterator[str]:
    headings = ["Row", "Turn", "Build", "A second", "Mean, s", "p99, s", "In the worst ten seconds"]
    yield from table(
        [*headings, "Failed", "Wrong", ""],
        (
            [
                *(one[key] for key in ("row", "turn", "build")),
                f"{one['per_second']:.0f}",
                *(_seconds(one[key]) for key in ("mean_s", "p99_s", "worst_window_p99_s")),
                len(one["errors"]),
                f"{len(one['wrong'])} of {one['checked']}",
                _note(one),
            ]
            for one in results
        ),
    )
    for one in results:
        yield from sorted({*one["errors"], *one["wrong"]})[:SHOWN_FAULTS]


def spent_between(samples: Sequence[Sample], start: float, end: float) -> Sample:
    """Each total's growth between the samples nearest to those times. A member that was silent
    for one of them has no metrics, and a loader begins at 0."""
    first = min(samples[:-1], key=lambda one: abs(one["time"] - start))
    later = (one for one in samples if one["time"] > first["time"])
    last = min(later, key=lambda one: abs(one["time"] - end))
    first = {"loader_process_s": 0.0} | first
    return {name: last[name] - first[name] for name in last.keys() & first.keys()}


def rates(samples: Sequence[Sample], start: float, end: float) -> Sample:
    """Percent of a machine's cores, and MB/s."""
    spent = spent_between(samples, start, end)
    cpu = sum(spent[name] for name in CPU) or math.inf
    return {name: 100 * spent[name] / cpu for name in CPU} | {
        name: spent[name] / spent["time"] / 1e6 for name in ("received", "sent")
    }


def _usage(result: Result, phase: str, start: float, end: float) -> list[object]:
    nodes, gateways = (
        [rates(samples, start, end) for samples in result["samples"][role].values()]
        for role in ("node", "gateway")
    )
    return [
        f"{result['row']}{phase}",
        result["turn"],
        result["build"],
        *(f"{fmean(node[name] for node in nodes):.0f}" for name in CPU),
        f"{fmean(node['received'] for node in nodes):.1f}",
        f"{fmean(100 - gateway['idle'] for gateway in gateways):.0f}",
        f"{max(gateway['sent'] for gateway in gateways):.1f}",
    ]


def machines(results: Sequence[Result]) -> Iterator[str]:
    rows = []
    for one in results:
        if "commit" in one:
            rows.append(_usage(one, ", loading", one["start"], one["commit"]))
            rows.append(_usage(one, ", committed", one["commit"], one["end"]))
        else:
            rows.append(_usage(one, "", one["start"], one["end"]))
    nodes = ["Nodes: % user", "Niced", "Kernel and host", "Idle", "MB/s in"]
    yield from table(["Row", "Turn", "Build", *nodes, "Gateways: % busy", "Most MB/s out"], rows)


def is_sound(results: Sequence[Result]) -> bool:
    return all(one["checked"] and not one["wrong"] and not one["errors"] for one in results)
