"""Measures Shellcube beside DuckDB and ClickHouse, on the same rows and cores."""

import argparse
import json
import secrets
import sys
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from bench import plot, report
from bench.dataset import Dataset
from bench.peers import CORES, ClickHouse, DuckDb
from bench.reference import check
from bench.sections import (
    Results,
    Settings,
    measure_growth,
    measure_nightly,
    measure_peer,
    measure_shellcube,
)
from bench.study.throughput import measure_studies
from bench.system import Observed

ENGINES = ["shellcube", "duckdb", "clickhouse"]
USUAL_SECTIONS = {
    "hard": ["unrepeated", "mixed", "cost"],
    "mixed": ["mixed", "alone", "one_client"],
}
SECTIONS = [*USUAL_SECTIONS["hard"], "alone", "one_client", "sweep", "cache", "cold", "avx2"]
SECTIONS += ["nightly", "growth", "tight", "study"]
# Results can stand side by side only if these are equal.
CONDITIONS = ["rows", "seed", "shape", "mix", "statement_seed", "statements", "clients"]


def _some_of(choices: Sequence[str]) -> Callable[[str], list[str]]:
    def parse(text: str) -> list[str]:
        chosen = list(choices) if text == "all" else text.split(",")
        if not set(chosen) <= set(choices):
            raise argparse.ArgumentTypeError(f"give 'all' or some of {','.join(choices)}")
        return chosen

    return parse


def _seed(text: str) -> int:
    return secrets.randbelow(10**9) if text == "fresh" else int(text)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="bench", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--tools", type=Path, default=Path("build/bin"), help="the generator's and driver's folder")
    add("--bin", type=Path, help="the folder of the build to measure, if not --tools")
    add("--baseline", type=Path, help="the folder of another build, to take turns with it")
    add("--rounds", type=int, default=1, help="runs of each build, each on a new cluster")
    add("--work", type=Path, default=Path("build/bench"), help="for data, kept for later runs")
    add("--out", type=Path, help="for results.json and latency.svg, if not --work")
    add("--rows", type=int, default=10_000_000, help="rows in the table")
    add("--seed", type=_seed, default=1, help="for the rows: a number, or 'fresh'")
    add("--shape", choices=["ordered", "shuffled"], default="ordered", help="of the table")
    add("--mix", choices=list(USUAL_SECTIONS), default="hard", help="the workload")
    add("--statement-seed", type=_seed, help="for the workload, if not --seed")
    add("--statements", type=int, default=2500, help="different statements in the mix")
    add("--clients", type=int, default=250, help="concurrent clients")
    add("--duration", type=float, default=10, help="seconds of the mix; the rest scale")
    add("--warm-up", type=float, help="seconds on other statements, if not --duration")
    add("--tight-gib", type=float, default=4, help="the memory left free in the section 'tight'")
    add("--engines", type=_some_of(ENGINES), default=ENGINES, help="parted by commas")
    add("--sections", type=_some_of(SECTIONS), help=",".join(SECTIONS))
    add("--classes", default="all", help="for the sections cost, alone and one_client")
    add("--beside", type=Path, nargs="*", default=[], help="earlier results.json, for their peers")
    return parser


def _take_turns(
    settings: Settings, builds: dict[str, Path], rounds: int, observed: dict[str, Observed]
) -> Results:
    """Gives each build's round of median throughput, and all of its rounds under "rounds"."""
    runs: dict[str, list[Results]] = {name: [] for name in builds}
    for _ in range(rounds):
        for name, programs in builds.items():
            own = replace(settings, programs=programs)
            runs[name].append(measure_shellcube(own, name, observed[name]))

    def throughput(run: Results) -> float:
        return float(run["mixed"]["all"]["per_second"]) if "mixed" in run else 0

    return {
        name: sorted(own, key=throughput)[(rounds - 1) // 2] | {"rounds": own}
        for name, own in runs.items()
    }


def _measure(settings: Settings, options: argparse.Namespace) -> Results:
    data, engines = settings.data, options.engines
    measured: Results = {}
    results: Results = {"engines": measured}
    if "study" in settings.sections:
        results["study"] = measure_studies(settings, engines)
    if settings.sections == ["study"]:
        return results
    builds = {"shellcube": settings.programs}
    if options.baseline:
        builds["baseline"] = options.baseline.resolve()
    observed = {name: Observed() for name in builds}

    def check_answers(loaded: DuckDb | None = None) -> None:
        for name, key in zip(builds, ("answers", "baseline_answers"), strict=False):
            results[key] = check(observed[name], data.workload, data.history(), loaded)

    if "shellcube" in engines:
        if settings.sections != ["growth"]:
            measured |= _take_turns(settings, builds, options.rounds, observed)
        if "growth" in settings.sections:
            results["growth"] = measure_growth(settings)
        if "nightly" in settings.sections:
            results["nightly"] = measure_nightly(settings)
    if "duckdb" in engines:
        with TemporaryDirectory(dir=data.folder) as scratch, closing(DuckDb(Path(scratch))) as duck:
            measured["duckdb"] = measure_peer(settings, duck)
            check_answers(duck)
    else:
        check_answers()
    if "clickhouse" in engines:
        with (
            TemporaryDirectory(dir=data.folder) as scratch,
            closing(ClickHouse(Path(scratch), data.root / "npm")) as house,
        ):
            measured["clickhouse"] = measure_peer(settings, house)
    return results


def _settings(parser: argparse.ArgumentParser, options: argparse.Namespace) -> Settings:
    tools = options.tools.resolve()
    data = Dataset(
        tools,
        options.work,
        **{key: getattr(options, key) for key in CONDITIONS if key != "clients"},
    )
    try:
        classes = _some_of(data.classes)(options.classes)
    except argparse.ArgumentTypeError as error:
        parser.error(f"argument --classes: {error}")
    if options.rounds < 1:
        parser.error("argument --rounds: give 1 or more")
    sections = options.sections or USUAL_SECTIONS[options.mix]
    return Settings(
        programs=(options.bin or tools).resolve(),
        data=data,
        # Only the hard mix has no end.
        sections=[name for name in sections if name != "unrepeated" or options.mix == "hard"],
        classes=classes,
        clients=options.clients,
        duration_s=options.duration,
        warm_up_s=options.duration if options.warm_up is None else options.warm_up,
        tight_bytes=int(options.tight_gib * 2**30),
    )


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    if options.statement_seed is None:
        options.statement_seed = options.seed
    settings = _settings(parser, options)
    results: Results = {"format": 2, "cores": CORES, "classes": settings.classes}
    results |= {key: getattr(options, key) for key in (*CONDITIONS, "duration", "tight_gib")}
    beside = {path: json.loads(path.read_text()) for path in options.beside}
    for path, earlier in beside.items():
        for key in *CONDITIONS, "cores":
            if earlier.get(key) != results[key]:
                parser.error(f"{path} has {key} {earlier.get(key)}, and this run {results[key]}")
    results |= _measure(settings, options)
    for earlier in beside.values():
        for name in filter(earlier["engines"].get, report.PEERS):
            results["engines"].setdefault(name, earlier["engines"][name])

    out = options.out or options.work
    out.mkdir(parents=True, exist_ok=True)
    (out / "results.json").write_text(json.dumps(results, indent=1))
    if "sweep" in settings.sections:
        sweeps = {
            name: engine["sweep"]
            for name, engine in results["engines"].items()
            if "sweep" in engine
        }
        (out / "latency.svg").write_text(plot.latency_against_load(sweeps))
    print(*report.tables(results), *report.summary(results), sep="\n")
    parts = [results, results.get("nightly"), results.get("study")]
    parts += results.get("growth", {}).values()
    checks = [part["answers"] for part in parts if part and "answers" in part]
    failed = any(counts["wrong"] or counts["failed"] for counts in checks)
    return int(failed or results.get("baseline_answers", {}).get("wrong", 0) > 0)


if __name__ == "__main__":
    sys.exit(main())
