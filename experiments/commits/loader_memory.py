"""A loader's resident memory while it sends a night's share, and while it waits for the commit.

    unshare --net python experiments/commits/loader_memory.py --bin build/bin LOADER...

Each LOADER is a `shellcube` program. It runs on one core, as part 2 of a batch whose third part
never comes.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--bin", type=Path, required=True)
parser.add_argument("--nodes", type=int, default=16)
parser.add_argument("--seconds", type=int, default=40)
parser.add_argument("loaders", type=Path, nargs="+")
options = parser.parse_args()
TABLE = ["--rows", 3 * 3_750_000, "--seed", 23]


def run(program, *words):
    return subprocess.check_output([str(one) for one in [options.bin / program, *words]], text=True)


def generate(folder, night, part):
    words = ["--out", folder, *TABLE, "--night", night, "--part", part, "--by-participant"]
    return [path for path in run("shellcube-generate", *words).split() if path.endswith("parquet")]


def megabytes(pid, figure):
    return int(Path(f"/proc/{pid}/status").read_text().partition(figure)[2].split()[0]) // 1024


def watch(loader, batch, files):
    words = ["load", "--table=visits", f"--batch={batch}", "--part"]
    core = str(min(os.sched_getaffinity(0)))
    with (
        subprocess.Popen([options.bin / "shellcube", *words, "1/3", *files[0]]) as first,
        subprocess.Popen(["taskset", "-c", core, loader, *words, "2/3", *files[1]]) as second,
    ):
        held = []
        for _ in range(options.seconds // 2):
            time.sleep(2)
            held.append(megabytes(second.pid, "RssAnon:"))
        print(loader, "peak", megabytes(second.pid, "VmHWM:"), "MiB; every 2 s:", *held)
        second.terminate()
        first.terminate()


def main(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ["SHELLCUBE_CLUSTER"] = str(folder / "cluster")
    run("shellcube", "up", "--nodes", options.nodes, "--threads", 1, "--disks", 1)
    try:
        history = generate(folder, 0, "1/6")
        run("shellcube", "create", folder / "schema.toml")
        run("shellcube", "load", "--table=visits", "--batch=history", *history)
        files = [generate(folder, 1, part) for part in ("1/3", "2/3")]
        for number, loader in enumerate(options.loaders):
            watch(loader, f"night-{number}", files)
    finally:
        run("shellcube", "down")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
