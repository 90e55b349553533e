"""Measures Shellcube beside DuckDB and ClickHouse, on the same rows and cores."""

import argparse
import json
import sys
from collections.abc import Callable, Sequence
from contextlib import closing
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
from bench.system import Observed

ENGINES = ["shellcube", "duckdb", "clickhouse"]
USUAL_SECTIONS = ["mixed", "alone", "one_client"]
SECTIONS = [*USUAL_SECTIONS, "sweep", "cache", "cold", "avx2", "nightly", "growth", "tight"]


def _some_of(choices: Sequence[str]) -> Callable[[str], list[str]]:
    def parse(text: str) -> list[str]:
        chosen = list(choices) if text == "all" else text.split(",")
        if not set(chosen) <= set(choices):
            raise argparse.ArgumentTypeError(f"give 'all' or some of {','.join(choices)}")
        return chosen

    return parse


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="bench", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--bin", type=Path, default=Path("build/bin"), help="the folder of the programs")
    add("--work", type=Path, default=Path("build/bench"), help="for data, kept for later runs")
    add("--out", type=Path, help="for results.json and latency.svg, if not --work")
    add("--rows", type=int, default=10_000_000, help="rows in the table")
    add("--seed", type=int, default=1, help="for the rows and the workload")
    add("--clients", type=int, default=250, help="concurrent clients")
    add("--duration", type=float, default=10, help="seconds of mixed workload; the rest scale")
    add("--tight-gib", type=float, default=4, help="the memory left free in the section 'tight'")
    add("--engines", type=_some_of(ENGINES), default=ENGINES, help="parted by commas")
    add("--sections", type=_some_of(SECTIONS), default=USUAL_SECTIONS, help=",".join(SECTIONS))
    add("--classes", default="all", help="the classes to run alone and with one client")
    add("--beside", type=Path, nargs="*", default=[], help="earlier results.json, for their peers")
    return parser


def _measure(settings: Settings, engines: list[str]) -> Results:
    data = settings.data
    measured: Results = {}
    results: Results = {"engines": measured}
    observed = Observed()
    if "shellcube" in engines:
        if settings.sections != ["growth"]:
            measured["shellcube"] = measure_shellcube(settings, observed)
        if "growth" in settings.sections:
            results["growth"] = measure_growth(settings)
        if "nightly" in settings.sections:
            results["nightly"] = measure_nightly(settings)
    if "duckdb" in engines:
        with TemporaryDirectory(dir=data.folder) as scratch, closing(DuckDb(Path(scratch))) as duck:
            measured["duckdb"] = measure_peer(settings, duck)
            results["answers"] = check(observed, data.workload, data.history(), duck)
    else:
        results["answers"] = check(observed, data.workload, data.history())
    if "clickhouse" in engines:
        with (
            TemporaryDirectory(dir=data.folder) as scratch,
            closing(ClickHouse(Path(scratch), data.root / "npm")) as house,
        ):
            measured["clickhouse"] = measure_peer(settings, house)
    return results


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    data = Dataset(options.bin.resolve(), options.work, options.rows, options.seed)
    try:
        classes = _some_of(data.classes)(options.classes)
    except argparse.ArgumentTypeError as error:
        parser.error(f"argument --classes: {error}")
    tight_bytes = int(options.tight_gib * 2**30)
    settings = Settings(
        data, options.sections, classes, options.clients, options.duration, tight_bytes
    )
    results: Results = {"format": 1, "cores": CORES, "classes": classes}
    results |= {
        key: getattr(options, key) for key in ("rows", "seed", "clients", "duration", "tight_gib")
    }
    results |= _measure(settings, options.engines)
    for path in options.beside:
        earlier = json.loads(path.read_text())
        if any(earlier[key] != results[key] for key in ("rows", "seed", "clients", "cores")):
            parser.error(f"{path} has other rows, seed, clients or cores")
        for name in filter(earlier["engines"].get, report.PEERS):
            results["engines"].setdefault(name, earlier["engines"][name])

    out = options.out or options.work
    out.mkdir(parents=True, exist_ok=True)
    (out / "results.json").write_text(json.dumps(results, indent=1))
    if "sweep" in options.sections:
        sweeps = {name: engine["sweep"] for name, engine in results["engines"].items()}
        (out / "latency.svg").write_text(plot.latency_against_load(sweeps))
    print(*report.tables(results), *report.summary(results), sep="\n")
    parts = [results, results.get("nightly"), *results.get("growth", {}).values()]
    checks = [part["answers"] for part in parts if part]
    return int(any(counts["wrong"] or counts["failed"] for counts in checks))


if __name__ == "__main__":
    sys.exit(main())
