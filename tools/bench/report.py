"""Results as text."""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any

PEERS = ("duckdb", "clickhouse")
TITLES = {
    "unrepeated": "The mix, unrepeated",
    "mixed": "The mix",
    "alone": "Each class alone",
    "one_client": "One client",
}
HEADINGS = {"per_second": "a sec.", "p50_ms": "p50 ms", "p99_ms": "p99 ms"}

Results = dict[str, Any]


def _figure(results: Results, engine: str, *path: str) -> float | None:
    found = results["engines"].get(engine)
    for key in path:
        if found and found.get(key, 0) is None:
            return math.inf  # The percentile fell on a failure.
        found = found and found.get(key)
    return found or None


def _number(value: float | None) -> str:
    if value is None or math.isinf(value):
        return "miss" if value else "-"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def gain(results: Results, *path: str, over: Sequence[str] = PEERS) -> float | None:
    """How many times better Shellcube is than the one of `over` that is better at this figure."""
    ours = _figure(results, "shellcube", *path)
    # A peer never repeats a statement of the hard mix, so its one run serves for both sections.
    if over == PEERS and path[0] == "unrepeated":
        path = ("mixed", *path[1:])
    theirs = [figure for other in over if (figure := _figure(results, other, *path))]
    if not ours or not theirs or math.inf in (ours, min(theirs)):
        return None
    return ours / max(theirs) if path[-1] == "per_second" else min(theirs) / ours


def _times(ratio: float | None) -> str:
    return "-" if ratio is None else f"{_number(ratio)}x"


def _classes(results: Results, section: str) -> list[str]:
    found = {name for engine in results["engines"].values() for name in engine.get(section, {})}
    return [name for name in ("all", *results["classes"]) if name in found]


def tables(results: Results) -> Iterator[str]:
    engines = list(results["engines"])
    for section, title in TITLES.items():
        if not (names := _classes(results, section)):
            continue
        figures = list(HEADINGS)[section == "one_client" :]
        headings = "".join(f"{HEADINGS[figure]:>8}" for figure in figures)
        yield f"{title:<20}" + "".join(name.rjust(len(headings)) for name in (*engines, "gain"))
        yield " " * 20 + headings * (len(engines) + 1)
        for name in names:
            cells = [
                _number(_figure(results, engine, section, name, figure))
                for engine in engines
                for figure in figures
            ]
            cells += [_times(gain(results, section, name, figure)) for figure in figures]
            yield f"{name:<20}" + "".join(f"{cell:>8}" for cell in cells)
        yield ""
    yield from _costs(results)


def _headings(results: Results, title: str) -> str:
    names = [*results["engines"], "x peer", "x baseline"]
    return f"{title:<20}" + "".join(f"{name:>11}" for name in names)


def _line(results: Results, label: str, scale: float, *path: str) -> str:
    values = [_figure(results, engine, *path) for engine in results["engines"]]
    cells = [_number(value and value * scale) for value in values]
    cells += [_times(gain(results, *path, over=over)) for over in (PEERS, ["baseline"])]
    return f"{label:<20}" + "".join(f"{cell:>11}" for cell in cells)


def _costs(results: Results) -> Iterator[str]:
    for figure, title in ("cpu_ns", "CPU ns a fact"), ("node_cpu_ms", "Nodes' CPU ms each"):
        if not (names := _classes(results, "cost")):
            return
        yield _headings(results, title)
        for name in names:
            failures = [
                f"  {engine} failed {cost['failed']} of {cost['count']}"
                for engine, sections in results["engines"].items()
                if (cost := sections.get("cost", {}).get(name)) and cost["failed"]
            ]
            yield _line(results, name, 1, "cost", name, figure) + "".join(failures)
        yield ""


def _speed(figures: dict[str, float]) -> str:
    p99_ms = figures.get("p99_ms") or (math.inf if figures["failed"] else None)
    return f"{_number(figures['per_second'])}/s, p99 {_number(p99_ms)} ms"


def _answers(counts: dict[str, int]) -> str:
    return (
        f"{counts['checked']} answers to {counts['different']} statements checked against DuckDB: "
        f"{counts['wrong']} wrong; {counts['failed']} more failed"
        + (f"; {counts['unchecked']} unrepeated not checked" if counts["unchecked"] else "")
    )


def _growth(sizes: Results) -> Iterator[str]:
    def largest(peaks: dict[str, int], role: str) -> float:
        return max(peak for name, peak in peaks.items() if name.startswith(role)) / 1e6

    figures: dict[str, Callable[[Results], float]] = {
        "CPU ms a query": lambda size: size["cpu_ms"],
        "mixed/s": lambda size: size["mixed"]["all"]["per_second"],
        "mini-cube ms": lambda size: size["mini_cube_ms"],
        "load s": lambda size: size["load_s"],
        "one copy MB": lambda size: size["bytes"] / 1e6,
        "node MB, loading": lambda size: largest(size["load_peaks"], "node"),
        "node MB, queries": lambda size: largest(size["query_peaks"], "node"),
        "gateway MB": lambda size: largest(size["query_peaks"], "gateway"),
    }
    yield f"{'growth':<17}{'a tenth':>8}{'all':>8}"
    for label, figure in figures.items():
        tenth, whole = figure(sizes["tenth"]), figure(sizes["whole"])
        ratio = _times(whole / tenth if tenth else None)
        yield f"{label:<17}{_number(tenth):>8}{_number(whole):>8}{ratio:>8}"
    yield from (_answers(size["answers"]) for size in sizes.values())


def _study(study: Results) -> Iterator[str]:
    yield _headings(study, f"{study['participants']:,} people")
    for name, size in study["questions"].items():
        yield _line(study, f"{name} ({size})/s", 1, name, "per_second")
        yield _line(study, f"{name} p99 ms", 1, name, "p99_ms")
    for name, error in study["refused"].items():
        yield f"left out, as Shellcube refuses it: {name}: {error}"
    if "answers" in study:
        yield _answers(study["answers"])


def _tight(results: Results) -> Iterator[str]:
    yield _line(results, f"in {results['tight_gib']:g} GiB/s", 1, "tight", "all", "per_second")
    for engine, sections in results["engines"].items():
        if not (tight := sections.get("tight")):
            continue
        for name, trial in tight.get("trials", {"as loaded": tight}).items():
            yield (
                f"  {engine}, {name}: {_speed(trial['all'])}, {trial['all']['failed']} failed, "
                f"read {_number(trial['read_bytes_per_second'] / 1e6)} MB/s"
                + ("" if trial["within_memory"] else ", PAST THE LIMIT")
            )
        if read := tight.get("disks_read_bytes"):
            total = sum(read) or 1  # Mini-cubes may have answered all of a short run.
            least, most = min(read) / total, max(read) / total
            yield f"  each of its {len(read)} disks served {least:.1%} to {most:.1%}"


def headline(results: Results) -> Iterator[str]:
    """The nodes' CPU for a statement of the mix, in each round of each build."""
    for name in "baseline", "shellcube":
        if "cost" in (engine := results["engines"].get(name, {})):
            each = "; ".join(f"{run['cost']['all']['node_cpu_ms']:.2f}" for run in engine["rounds"])
            yield f"{name}, {results['density']}: {each} ms of the nodes' CPU a statement"


def summary(results: Results) -> Iterator[str]:
    yield (
        "{density}: {facts:,} facts, {shape}, seed {seed}; {mix} mix, statement seed "
        "{statement_seed}; {clients} clients, {nodes} nodes, {cores} cores"
    ).format(**results)
    if "growth" in results:
        yield from _growth(results["growth"])
    if "study" in results:
        yield from _study(results["study"])
    if not results["engines"]:
        return
    yield _headings(results, "")
    for section in "mixed", "unrepeated", "cold":
        if any(section in engine for engine in results["engines"].values()):
            label = results["mix"] if section == "mixed" else section
            yield _line(results, f"{label}/s", 1, section, "all", "per_second")
            yield _line(results, f"{label} p99 ms", 1, section, "all", "p99_ms")
    yield _line(results, "load s", 1, "load_s")
    yield _line(results, "one copy MB", 1e-6, "bytes")
    for name, engine in results["engines"].items():
        if len(engine.get("rounds", [])) > 1 and "mixed" in engine:
            yield f"{name}: " + "; ".join(_speed(run["mixed"]["all"]) for run in engine["rounds"])
        if engine.get("optimize_s"):
            yield f"{name}: optimized in {_number(engine['optimize_s'])} s"
    if any("tight" in engine for engine in results["engines"].values()):
        yield from _tight(results)
    if "shellcube" not in results["engines"]:
        return
    ours = results["engines"]["shellcube"]
    if "alone" in ours or "one_client" in ours:
        yield "class: alone/s, gain; one client ms, gain"
        for name in results["classes"]:
            line = f"{name:<15}"
            for path in ("alone", name, "per_second"), ("one_client", name, "p50_ms"):
                figure = _figure(results, "shellcube", *path)
                line += f"{_number(figure):>7}{_times(gain(results, *path)):>7}"
            yield line
    for section in "cache", "avx2":
        if section in ours:
            yield f"{section}: {_speed(ours[section]['all'])}"
    yield _answers(results["answers"])
    if "baseline_answers" in results:
        yield "baseline: " + _answers(results["baseline_answers"])
    if nightly := results.get("nightly"):
        yield f"after 100 nights: {_speed(nightly['nightly']['all'])}"
        yield f"the same at once: {_speed(nightly['at_once']['all'])}"
        first_s, last_s = nightly["first_loads_s"], nightly["last_loads_s"]
        yield f"a night loads in {first_s:.2f} s at first, {last_s:.2f} s at last"
        yield _answers(nightly["answers"])
