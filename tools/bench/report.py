"""Results as text."""

from collections.abc import Callable, Iterator
from typing import Any

PEERS = ("duckdb", "clickhouse")
TITLES = {"mixed": "Mixed workload", "alone": "Each class alone", "one_client": "One client"}
HEADINGS = {"per_second": "a sec.", "p50_ms": "p50 ms", "p99_ms": "p99 ms"}

Results = dict[str, Any]


def _figure(results: Results, engine: str, *path: str) -> float | None:
    found = results["engines"].get(engine)
    for key in path:
        found = found and found.get(key)
    return found or None


def _number(value: float | None) -> str:
    return "-" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def gain(results: Results, *path: str) -> float | None:
    """How many times better Shellcube is than the peer that is better at this figure."""
    ours = _figure(results, "shellcube", *path)
    theirs = [figure for peer in PEERS if (figure := _figure(results, peer, *path))]
    if not ours or not theirs:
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
        yield f"{title:<18}" + "".join(name.rjust(len(headings)) for name in (*engines, "gain"))
        yield " " * 18 + headings * (len(engines) + 1)
        for name in names:
            cells = [
                _number(_figure(results, engine, section, name, figure))
                for engine in engines
                for figure in figures
            ]
            cells += [_times(gain(results, section, name, figure)) for figure in figures]
            yield f"{name:<18}" + "".join(f"{cell:>8}" for cell in cells)
        yield ""


def _line(results: Results, label: str, scale: float, bar: str, *path: str) -> str:
    values = [_figure(results, engine, *path) for engine in results["engines"]]
    cells = "".join(f"{_number(value and value * scale):>11}" for value in values)
    return f"{label:<13}{cells}{_times(gain(results, *path)):>7} (aim {bar})"


def _speed(figures: dict[str, float]) -> str:
    return f"{_number(figures['per_second'])}/s, p99 {_number(figures.get('p99_ms'))} ms"


def _answers(counts: dict[str, int]) -> str:
    return (
        f"{counts['checked']} answers to {counts['different']} statements checked against DuckDB: "
        f"{counts['wrong']} wrong; {counts['failed']} more failed"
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


def _tight(results: Results) -> Iterator[str]:
    yield _line(
        results, f"in {results['tight_gib']:g} GiB/s", 1, "1x", "tight", "all", "per_second"
    )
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
            least, most = min(read) / sum(read), max(read) / sum(read)
            yield f"  each of its {len(read)} disks served {least:.1%} to {most:.1%}"


def summary(results: Results) -> Iterator[str]:
    yield "{rows:,} rows, seed {seed}, {clients} clients, {cores} cores".format(**results)
    if "growth" in results:
        yield from _growth(results["growth"])
    if not results["engines"]:
        return
    yield (" " * 13 + "".join(f"{engine:>11}" for engine in results["engines"]) + "   gain")
    yield _line(results, "mixed/s", 1, "20x", "mixed", "all", "per_second")
    yield _line(results, "mixed p99 ms", 1, "10x", "mixed", "all", "p99_ms")
    yield _line(results, "load s", 1, "2x", "load_s")
    yield _line(results, "one copy MB", 1e-6, "1x", "bytes")
    if any("cold" in engine for engine in results["engines"].values()):
        yield _line(results, "cold start/s", 1, "1x", "cold", "all", "per_second")
    if any("tight" in engine for engine in results["engines"].values()):
        yield from _tight(results)
    if "shellcube" not in results["engines"]:
        return
    ours = results["engines"]["shellcube"]
    if "alone" in ours or "one_client" in ours:
        yield "class: alone/s, gain (aim 5x); one client ms, gain (aim 2x)"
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
    if nightly := results.get("nightly"):
        yield f"after 100 nights: {_speed(nightly['nightly']['all'])}"
        yield f"the same at once: {_speed(nightly['at_once']['all'])}"
        first_s, last_s = nightly["first_loads_s"], nightly["last_loads_s"]
        yield f"a night loads in {first_s:.2f} s at first, {last_s:.2f} s at last"
        yield _answers(nightly["answers"])
