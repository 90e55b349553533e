"""Prints a year's figures beside their aims."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from statistics import mean, median
from typing import Any

from bench.density import REPLICAS
from bench.year.nights import FIRST_WEEK

Night = dict[str, Any]
MB = 10**6


def _cpu_s(nights: Sequence[Night], *parts: str) -> float:
    return mean(float(sum(night[part]["cpu_s"] for part in parts)) for night in nights)


def _ratio(rounds: Sequence[Sequence[float]]) -> float:
    return median(other / base for base, other in rounds)


def _periods(nights: Sequence[Night]) -> list[Sequence[Night]]:
    looks = [night["night"] for night in nights if "week_ms" in night]
    return [nights[first + 1 : last + 1] for first, last in pairwise(looks)]


def of_nights(nights: Sequence[Night]) -> Iterator[str]:
    yield (
        "| Nights | Facts, millions | Runs, MB | Cubes, MB | Runs a slice (most) | Load, CPU s "
        "| Upkeep, CPU s | Written, MB | Backup copied, MB | Last week, CPU ms |"
    )
    yield "|---" * 10 + "|"
    for period in _periods(nights):
        last, tables = period[-1], [night["table"] for night in period]
        written = mean(night["load"]["written"] + night["upkeep"]["written"] for night in period)
        cells = [
            f"{period[0]['night']} to {last['night']}",
            *(f"{last['table'][name] / MB:.1f}" for name in ("facts", "run_bytes", "cube_bytes")),
            f"{mean(table['runs'] / table['slices'] for table in tables):.1f} "
            f"({max(table['most_runs'] for table in tables)})",
            f"{_cpu_s(period, 'load'):.2f}",
            f"{_cpu_s(period, 'upkeep'):.2f}",
            f"{written / REPLICAS / MB:.1f}",
            f"{mean(night['backup']['copied'] for night in period) / MB:.1f}",
            f"{last['week_ms']:.2f}",
        ]
        yield f"| {' | '.join(cells)} |"


def of_aims(nights: Sequence[Night], trials: dict[str, Any]) -> Iterator[str]:
    def row(what: str, figure: float, aim: float, unit: str) -> str:
        verdict = "meets" if figure <= aim else "**misses**"
        return f"| {what} | {figure:.2f}{unit} | {verdict} {aim}{unit} |"

    yield f"| Night {nights[-1]['night']} | Figure | Aim |"
    yield "|---|---|---|"
    night_cpu_s = _cpu_s(_periods(nights)[-1], "load", "upkeep")
    for name, costs in trials["removals"].items():
        yield row(f"{name.capitalize()}, beside queries", costs["busy"]["seconds"], 5, " s")
        yield row("Its CPU, in nights", costs["alone"]["cpu_s"] / night_cpu_s, 0.5, "")
        yield f"| Its purge's CPU, in nights | {costs['purge']['cpu_s'] / night_cpu_s:.2f} | |"
    yield row("Retracting the newest year, alone", trials["newest_year"]["seconds"], 5, " s")
    yield row("Its CPU, in nights", trials["newest_year"]["cpu_s"] / night_cpu_s, 0.5, "")
    for kind, rounds in trials["marked_scans"].items():
        yield row(f"Added to {kind} by marks on 1%", 100 * (_ratio(rounds) - 1), 5, "%")
    yield row(f"Last week, against night {FIRST_WEEK}", _ratio(trials["weeks"]), 1.5, "x")
    if (first := trials["first_query"])["read"]:  # Nothing is read from a file system in memory.
        yield row("Read by a start and a query", 100 * first["read"] / first["stored"], 5, "%")
    copied, verified = (sum(n["backup"][key] for n in nights[1:]) for key in ("copied", "verified"))
    yield row(
        "Read by the nightly backups, against what they copied", 1 + verified / copied, 2, "x"
    )
    added = trials["releases"]["after"] / trials["releases"]["before"] - 1
    yield row("Added by ten releases with corrections", 100 * added, 10, "%")
