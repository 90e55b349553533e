"""Measures Shellcube beside DuckDB and ClickHouse, on the same rows, cores and memory."""

import argparse
import json
import secrets
import sys
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from bench import machine, plot, report
from bench.dataset import Dataset
from bench.density import DENSITIES, NODE_BYTES, REPLICAS
from bench.peers import ClickHouse, DuckDb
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
from bench.system import Nodes, Observed

ENGINES = ["shellcube", "duckdb", "clickhouse"]
USUAL_SECTIONS = {
    "hard": ["unrepeated", "mixed", "cost"],
    "mixed": ["mixed", "alone", "one_client"],
}
SECTIONS = [*USUAL_SECTIONS["hard"], "alone", "one_client", "sweep", "cache", "cold", "avx2"]
SECTIONS += ["nightly", "growth", "tight", "study"]
RECIPE = ["seed", "shape", "mix", "statement_seed", "statements"]
# Results can stand side by side only if these are equal.
CONDITIONS = [*RECIPE, "facts", "nodes", "clients", "cores"]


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
    add("--out", type=Path, help="for a folder of results for each density, if not --work")
    add("--keep", action="store_true", help="keep each build's loaded cluster for later runs")
    add("--density", type=_some_of(list(DENSITIES)), default="all", help=",".join(DENSITIES))
    add("--nodes", type=int, help="of one core and 4 GiB each, if not as many as fit")
    add("--cores", type=int, help="for each engine and its clients, if not one for each node")
    add("--rows", type=int, help="facts in the table, if not as many as the density gives")
    add("--no-learning", action="store_true", help="build no cuboids for the statements seen")
    add("--seed", type=_seed, default=1, help="for the rows: a number, or 'fresh'")
    add("--shape", choices=["ordered", "shuffled"], default="ordered", help="of the table")
    add("--mix", choices=list(USUAL_SECTIONS), default="hard", help="the workload")
    add("--statement-seed", type=_seed, help="for the workload, if not --seed")
    add("--statements", type=int, default=1000, help="different statements in the mix")
    add("--clients", type=int, default=250, help="concurrent clients")
    add("--duration", type=float, default=30, help="seconds of the mix; the rest scale")
    add("--warm-up", type=float, help="seconds on other statements, if not --duration")
    add("--tight-gib", type=float, default=4, help="the memory left free in the section 'tight'")
    add("--engines", type=_some_of(ENGINES), default=ENGINES, help="parted by commas")
    add("--sections", type=_some_of(SECTIONS), help=",".join(SECTIONS))
    add("--classes", default="all", help="for cost, alone and one_client; or 'none'")
    add("--beside", type=Path, nargs="*", default=[], help="earlier runs' --out, for their peers")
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
    files = data.files()
    memory_bytes = settings.nodes.count * NODE_BYTES

    def check_answers(loaded: DuckDb | None = None) -> None:
        for name, key in zip(builds, ("answers", "baseline_answers"), strict=False):
            results[key] = check(observed[name], data.workload, files, loaded)

    with machine.confined_to(settings.cores):
        if "shellcube" in engines:
            if settings.sections != ["growth"]:
                measured |= _take_turns(settings, builds, options.rounds, observed)
            if "growth" in settings.sections:
                results["growth"] = measure_growth(settings)
            if "nightly" in settings.sections and data.nights == 0:
                results["nightly"] = measure_nightly(settings)
        if "duckdb" in engines:
            with (
                TemporaryDirectory(dir=data.folder) as scratch,
                closing(DuckDb(Path(scratch), memory_bytes)) as duck,
            ):
                measured["duckdb"] = measure_peer(settings, duck)
                check_answers(duck)
        if "clickhouse" in engines:
            with (
                TemporaryDirectory(dir=data.folder) as scratch,
                closing(ClickHouse(Path(scratch), data.root / "npm", memory_bytes)) as house,
            ):
                measured["clickhouse"] = measure_peer(settings, house)
    if "duckdb" not in engines:
        check_answers()
    return results


def _settings(parser: argparse.ArgumentParser, options: argparse.Namespace, name: str) -> Settings:
    tools, density = options.tools.resolve(), DENSITIES[name]
    options.work.mkdir(parents=True, exist_ok=True)
    nodes = options.nodes or density.fitting_nodes(options.work, options.seed)
    if nodes < REPLICAS:
        parser.error(
            f"{name} would have {nodes} nodes, and three copies need {REPLICAS}. "
            "For a smaller table, give --nodes and --rows"
        )
    data = Dataset(
        tools,
        options.work,
        rows=density.history_rows(options.rows or nodes * density.node_facts),
        nights=density.nights,
        **{key: getattr(options, key) for key in RECIPE},
    )
    try:
        classes = [] if options.classes == "none" else _some_of(data.classes)(options.classes)
    except argparse.ArgumentTypeError as error:
        parser.error(f"argument --classes: {error}")
    if options.rounds < 1:
        parser.error("argument --rounds: give 1 or more")
    sections = options.sections or USUAL_SECTIONS[options.mix]
    if options.keep and "tight" in sections:
        parser.error("argument --keep: the section 'tight' would leave the cluster lower limits")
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
        nodes=Nodes(nodes, learn=not options.no_learning),
        cores=min(options.cores or nodes, machine.CORES),
        keep=options.keep,
    )


def _run(parser: argparse.ArgumentParser, options: argparse.Namespace, density: str) -> Results:
    """Measures one density, and writes and prints its results."""
    settings = _settings(parser, options, density)
    results: Results = {
        "format": 3,
        "density": density,
        "facts": settings.data.facts,
        "nodes": settings.nodes.count,
        "cores": settings.cores,
        "classes": settings.classes,
    }
    results |= {key: getattr(options, key) for key in (*RECIPE, "clients", "duration", "tight_gib")}
    paths = [folder / density / "results.json" for folder in options.beside]
    beside = {path: json.loads(path.read_text()) for path in paths}
    for path, earlier in beside.items():
        for key in CONDITIONS:
            if earlier.get(key) != results[key]:
                parser.error(f"{path} has {key} {earlier.get(key)}, and this run {results[key]}")
    results |= _measure(settings, options)
    for earlier in beside.values():
        for name in filter(earlier["engines"].get, report.PEERS):
            results["engines"].setdefault(name, earlier["engines"][name])

    out = (options.out or options.work) / density
    out.mkdir(parents=True, exist_ok=True)
    (out / "results.json").write_text(json.dumps(results, indent=1))
    if "sweep" in settings.sections:
        sweeps = {
            name: engine["sweep"]
            for name, engine in results["engines"].items()
            if "sweep" in engine
        }
        (out / "latency.svg").write_text(plot.latency_against_load(sweeps))
    print(*report.tables(results), *report.summary(results), "", sep="\n", flush=True)
    return results


def _has_failed(results: Results) -> bool:
    parts = [results, results.get("nightly"), results.get("study")]
    parts += results.get("growth", {}).values()
    checks = [part["answers"] for part in parts if part and "answers" in part]
    failed = any(counts["wrong"] or counts["failed"] for counts in checks)
    return failed or bool(results.get("baseline_answers", {}).get("wrong"))


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    if options.statement_seed is None:
        options.statement_seed = options.seed
    runs = [_run(parser, options, density) for density in options.density]
    for results in runs:
        for line in report.headline(results):
            print(line)
    return int(any(map(_has_failed, runs)))


if __name__ == "__main__":
    sys.exit(main())
