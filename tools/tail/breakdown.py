"""Where a run's time went, from its samples and from the logs of its load and its gateways."""

import json
import math
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean, median

from tail.machine import Sample
from tail.report import CPU, Result, spent_between, table

USES = ("Statements", "Background", "Network", "Host", "Disk", "Idle")
STAGES = ("admission_ms", "gather_ms", "node_queue_ms", "finish_ms")
NEAR = 0.1  # A typical request took within this part of the median.
NAMED = 3


@dataclass(frozen=True)
class Line:
    """One of a log's, such as `phase: step=build half_s=12`."""

    kind: str
    time: float
    fields: Mapping[str, str]

    def __getitem__(self, name: str) -> float:
        return float(self.fields[name])


def read_logs(paths: Iterable[Path]) -> Iterator[Line]:
    for path in paths:
        for text in path.read_text(errors="replace").splitlines():
            if found := re.search(r'(phase|slow query): (\w+=[^"]*)', text):
                fields = dict(word.split("=", 1) for word in found[2].split())
                at = (
                    fields.get("at") or datetime.fromisoformat(json.loads(text)["time"]).timestamp()
                )
                yield Line(found[1], float(at), fields)


def uses(samples: Sequence[Sample], start: float, end: float) -> Sample:
    """Percent of a machine's cores. Background work is what ran niced, so its time in the kernel
    counts as the statements'. The network has the member's own threads for it, and all that
    Shellcube's processes don't account for: interrupts, any tunnel, and the kernel's upkeep."""
    spent = spent_between(samples, start, end)
    whole = sum(spent[name] for name in CPU)
    ours = spent.get("process_s", 0) + spent.get("loader_process_s", 0)
    ours -= spent.get("thread_network_s", 0)
    background = spent["niced"]
    statements = ours - background
    network = whole - ours - spent["stolen"] - spent["idle"]
    parts = statements, background, network, spent["stolen"], spent["disk_wait"]
    seconds = *parts, spent["idle"] - spent["disk_wait"]
    return {
        name: 100 * part / (whole or math.inf) for name, part in zip(USES, seconds, strict=True)
    }


def _mean_uses(result: Result, role: str, start: float, end: float) -> list[str]:
    each = [uses(samples, start, end) for samples in result["samples"][role].values()]
    return [f"{fmean(one[name] for one in each):.0f}" for name in USES]


def _pace(samples: Sequence[Sample], start: float, end: float) -> float:
    """Seconds of a statement's thread for each fact that it scanned."""
    spent = spent_between(samples, start, end)
    facts = spent.get("rows_scanned_total", 0)
    return spent["node_scan_seconds_total"] / facts if facts > 0 else math.inf


def _why_last(result: Result, phase: Line, hosts: Mapping[str, str]) -> str:
    period = phase.time - phase["all_s"], phase.time
    nodes = result["samples"]["node"]
    usual_pace = median(_pace(samples, *period) for samples in nodes.values())
    reasons = []
    for last in phase.fields["last"].split(",")[:NAMED]:
        name, _, work = last.split(":")
        samples = nodes[hosts[name]]
        reasons.append(
            f"{name}: {int(work) / (phase['usual_work'] or 1):.1f} of the work,"
            f" {usual_pace / _pace(samples, *period):.1f} of the speed"
        )
    return "; ".join(reasons)


def phases(result: Result, lines: Sequence[Line], hosts: Mapping[str, str]) -> Iterator[str]:
    """`hosts` has that of each node and of each part of the load."""
    rows = []
    for phase in lines:
        if phase.kind == "phase" and result["start"] <= phase.time <= result["end"]:
            began = phase.time - phase["all_s"]
            rows.append(
                [
                    phase.fields["step"],
                    f"{began - result['start']:.0f}",
                    phase.fields["machines"],
                    *(f"{phase[name]:.0f}" for name in ("half_s", "most_s", "all_s", "open")),
                    *_mean_uses(result, "node", began, began + phase["most_s"]),
                    _why_last(result, phase, hosts),
                ]
            )
    ends = ["Half, s", "90%", "The last", "Unfinished"]
    yield from table(["Step", "Began, s", "Machines", *ends, *USES, "The last ones"], rows)


def _periods(result: Result) -> Iterator[tuple[str, float, float]]:
    if "commit" in result:
        yield f"{result['row']}, loading", result["start"], result["commit"]
        yield f"{result['row']}, committed", result["commit"], result["end"]
    else:
        yield result["row"], result["start"], result["end"]


def machines(results: Sequence[Result]) -> Iterator[str]:
    rows = []
    for result in results:
        for name, start, end in _periods(result):
            nodes = [spent_between(one, start, end) for one in result["samples"]["node"].values()]
            read, facts = (
                sum(max(node.get(metric, 0), 0) / node["time"] for node in nodes)
                for metric in ("disk_read_bytes_total", "rows_scanned_total")
            )
            shares = _mean_uses(result, "node", start, end)
            rows.append([name, *shares, f"{facts / 1e9:.0f}", f"{read / 1e9:.0f}"])
    yield from table(["Nodes", *USES, "Billion facts a second", "GB a second"], rows)


def requests(results: Sequence[Result], lines: Sequence[Line]) -> Iterator[str]:
    """A gateway logs only those of over a second, so a quicker median has no row."""
    rows = []
    for result in results:
        slow = [one for one in lines if one.kind == "slow query"]
        slow = [one for one in slow if result["start"] <= one.time <= result["end"]]
        usual, worst = 1000 * result["p50_s"], 1000 * result["p99_s"]
        typical = [one for one in slow if abs(one["ms"] - usual) <= NEAR * usual]
        slowest = [one for one in slow if one["ms"] >= worst]
        for name, some in ("typical", typical), ("slowest 1%", slowest):
            if some:
                figures = (
                    median(one[key] for one in some) for key in ("ms", *STAGES, "node_cpu_ms")
                )
                rows.append([result["row"], name, len(some), *(f"{one:.0f}" for one in figures)])
    stages = ["Admission", "On the nodes", "Of that, the longest queue", "Finishing"]
    yield from table(["Row", "Requests", "Logged", "ms", *stages, "Nodes' scanning"], rows)


def explain(results: Sequence[Result], logs: Iterable[Path], hosts: Mapping[str, str]) -> str:
    lines = list(read_logs(logs))
    tables = [phases(result, lines, hosts) for result in results if "commit" in result]
    tables += [machines(results), requests(results, lines)]
    return "\n\n".join("\n".join(one) for one in tables)
