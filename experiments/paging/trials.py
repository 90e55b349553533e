"""Loads one cluster, then serves the mixed workload from a cold start under several memory limits.

Usage: PYTHONPATH=tools trials.py ROWS SECONDS TRIAL...

A trial is the GiB to leave free, then any NAME=VALUE for the members' environment: "4,A=1,B=2".
With 0 GiB nothing is held back. Any other figure takes all the rest of the machine's memory, so use
a machine that does nothing else. Each trial prints a line of where the memory and the reads went.
"""

import os
import sys
import threading
import time
from collections import Counter
from contextlib import nullcontext, suppress
from pathlib import Path

from bench import machine
from bench.dataset import Dataset
from bench.system import Observed, Shellcube, running_cluster

CLIENTS = 250


def table(path: Path) -> dict[str, int]:
    rows = map(str.split, path.read_text().splitlines())
    return {row[0].rstrip(":"): int(row[1]) for row in rows if row[1:] and row[1].isdigit()}


def anonymous_mib() -> Counter[str]:
    by_program: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, KeyError):
            name = (process / "comm").read_text().strip().removeprefix("shellcube-")
            by_program[name] += table(process / "smaps_rollup")["Pss_Anon"]
    return Counter({name: kib >> 10 for name, kib in by_program.items() if name[:6] != "python"})


def observe(after_s: float, for_s: float, seen: dict[str, object]) -> None:
    time.sleep(after_s)
    before, busy = table(Path("/proc/vmstat")), machine.busy_seconds()
    time.sleep(for_s)
    after, memory = table(Path("/proc/vmstat")), table(Path("/proc/meminfo"))
    seen["cores"] = round((machine.busy_seconds() - busy) / for_s, 1)
    seen["MB/s"] = round((after["pgpgin"] - before["pgpgin"]) / for_s / 1000)
    seen["faults/s"] = round((after["pgmajfault"] - before["pgmajfault"]) / for_s)
    seen["files"] = (memory["Active(file)"] + memory["Inactive(file)"]) >> 10
    seen |= {name: memory[name] >> 10 for name in ("Shmem", "PageTables", "MemFree")}
    seen |= dict(anonymous_mib().most_common(5))


def run_trial(cluster: Shellcube, data: Dataset, seconds: float, trial: str) -> None:
    gib, *settings = trial.split(",")
    allowed = int(float(gib) * 2**30)
    config = cluster.folder / "cluster.toml"
    original = config.read_text()
    cluster.stop_cold()
    if allowed:
        cluster.size_for(allowed)
    seen: dict[str, object] = {}
    observer = threading.Thread(target=observe, args=(0.7 * seconds, 0.6 * seconds, seen))
    with machine.leaving_only(allowed) if allowed else nullcontext(lambda: True) as held:
        cluster.up(**dict(setting.split("=") for setting in settings))
        observer.start()
        timing = ["--warm-up", seconds / 2, "--duration", seconds]
        figures = cluster.drive(data.workload, "--clients", CLIENTS, *timing)["all"]
        observer.join()
        seen["held"] = held()
    config.write_text(original)
    words = [f"{name}={value}" for name, value in seen.items()]
    print(f"{trial}: {figures['per_second']:.0f}/s p99={figures['p99_ms']:.0f}", *words, flush=True)


def main() -> None:
    data = Dataset(Path("build/bin").resolve(), Path("build/bench"), int(sys.argv[1]), seed=1)
    observed = Observed()
    with running_cluster(data.programs, data.folder, observed, data.programs) as cluster:
        cluster.fill(data)
        os.sync()
        for trial in sys.argv[3:]:
            run_trial(cluster, data, float(sys.argv[2]), trial)
    print("errors:", observed.errors.total())


if __name__ == "__main__":
    main()
