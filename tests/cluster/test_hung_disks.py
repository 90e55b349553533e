"""A disk that hangs costs only time. It is given up after a minute, so the cases run at once."""

import collections
import contextlib
import ctypes
import itertools
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import cluster_factory
from harness import wait_until
from needs import require
from own_network import run_scenario, run_script
from query_facts import metric
from small_table import ROWS, TOTALS, fill, load_small, totals

LARGE_ROWS = 10_000_000


@contextlib.contextmanager
def hanging(disk):
    libc, device = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other" % device
    assert libc.mount(b"hung", bytes(disk), b"fuse", 0, options) == 0  # Nothing ever answers.
    try:
        yield
    finally:
        os.close(device)
        libc.umount2(bytes(disk), 2)


def withdraw_beside_it(make):
    cluster = fill(make())
    cluster.wait_until_healthy()
    with hanging(cluster.paths("node-2")[1]):
        cluster.run("withdraw", "--table", "visits", *range(500), timeout=240)
        assert cluster.query("SELECT count(*) FROM visits") == [(1500,)]


def withdraw_with_a_copy_on_the_other_disk(make):
    cluster = fill(make())
    cluster.wait_until_healthy()
    flaky, other = cluster.paths("node-2")
    held = len([*flaky.glob("files-v1/1-1-*"), *other.glob("files-v1/1-1-*")])
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", flaky], check=True)
    wait_until(lambda: len([*other.glob("files-v1/1-1-*")]) == held, what="repair")
    subprocess.run(["umount", flaky], check=True)
    cluster.wait_until_healthy()
    with hanging(flaky):
        cluster.run("withdraw", "--table", "visits", *range(500), timeout=240)
        assert cluster.query("SELECT count(*) FROM visits") == [(1500,)]


def write_large(cluster):
    large, bits = cluster.folder / "large.csv", random.Random(1).getrandbits
    with large.open("w") as file:
        file.write("participant_id,region,clinic,sex,cost\n")
        file.writelines(f"{bits(60)},r0,c0,F,{bits(30)}\n" for _ in range(LARGE_ROWS))
    return large


def load_while_both_disks_hang(make):
    cluster = fill(make(options=("--memory-mib", 128)))
    cluster.wait_until_healthy()
    large = write_large(cluster)
    with hanging(cluster.paths("node-2")[0]), hanging(cluster.paths("node-2")[1]):
        cluster.run("load", "--table", "visits", "--batch", "large", large, timeout=400)
        assert cluster.query("SELECT count(*) FROM visits") == [(ROWS + LARGE_ROWS,)]


def repair_what_was_loaded_as_it_began_to_hang(make):
    cluster = fill(make())
    cluster.wait_until_healthy()
    with hanging(cluster.paths("node-2")[0]):
        for batch in range(4):
            load_small(cluster, f"batch-{batch}")
        wait_until(lambda: "it hangs" in str(cluster.status()["problems"]), 90)
        load_small(cluster, "last")
        wait_until(lambda: cluster.status()["under_replicated"] == 0, 180, "three copies")
        assert cluster.query(TOTALS) == totals(6)


def load_rows_that_spill(make):
    cluster = make(options=("--memory-mib", 128))
    roomy, other = cluster.paths("node-2")  # A spill goes to the disk with most room.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "disk", other], check=True)
    fill(cluster)
    cluster.wait_until_healthy()
    large = write_large(cluster)
    cluster.load("visits", "large", large)  # So that the next needs no new layout first.
    with hanging(roomy):
        cluster.run("load", "--table", "visits", "--batch", "b", "--again", large, timeout=280)
        assert cluster.query("SELECT count(*) FROM visits") == [(ROWS + 2 * LARGE_ROWS,)]


def repair_while_reads_wait_for_it(make):
    cluster = fill(make())
    cluster.wait_until_healthy()
    disks = [(f"node-{i}", disk) for i in range(5) for disk in cluster.paths(f"node-{i}")]
    node, sick = next(pair for pair in disks if any(pair[1].glob("files-v1/1-3-*")))
    others = [disk for _, disk in disks if disk != sick]

    def fewest_copies():
        runs = [run for disk in others for run in disk.glob("files-v1/1-1-*")]
        return min(collections.Counter(run.name.split("-")[3] for run in runs).values())

    with hanging(sick):
        for _ in range(60):  # Each reads the dictionary, from any of its holders.
            batch = "--batch", "second", "--again", cluster.folder / "first.csv"
            cluster.run("load", "--dry-run", "--table", "visits", *batch)
        wait_until(lambda: "it hangs" in str(cluster.status()["problems"]), 90)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: fewest_copies() == 3, 180)
        said = cluster.status()["under_replicated"]
        assert fewest_copies() == 3, f"{node} is not repaired, and under_replicated is {said}"


def exchange_without_a_merger_whose_scans_are_stuck(make):
    cluster = fill(make(options=("--threads", 2)))
    cluster.restart("node-2")  # So that it has yet to open its files.
    cluster.wait_until_healthy()
    top = "SELECT clinic, count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1"
    with hanging(cluster.paths("node-2")[0]), cluster.connect() as connection:
        connection.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        for _ in range(20):
            assert connection.execute(TOTALS).fetchall() == totals()
        connection.execute("SET shellcube.strategy = exchange; SET statement_timeout = '150s'")
        assert connection.execute(top).fetchall() == [("c0", 250)]
        wait_until(lambda: "it hangs" in str(cluster.status()["problems"]), 90)
        connection.execute("SET statement_timeout = '75s'")
        assert connection.execute(top).fetchall() == [("c0", 250)]


def scan_beside_reads_that_wait_for_it(make):
    cluster = fill(make(options=("--threads", 1)))
    cluster.restart("node-2")  # So that it has yet to open its files.
    cluster.wait_until_healthy()
    with hanging(cluster.paths("node-2")[0]), cluster.connect() as connection:
        connection.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        for _ in range(20):
            assert connection.execute(TOTALS).fetchall() == totals()
        # Its one scanning thread ends the cancelled requests, before the disk is given up.
        wait_until(lambda: metric(cluster, "node-2", "node_query_queue_parcels") == 0, 30)
        assert metric(cluster, "node-2", "node_query_requests_total") > 0
        assert "it hangs" not in str(cluster.status()["problems"])


def start_beside_it(make):
    cluster = fill(make())
    cluster.wait_until_healthy()
    disk = cluster.paths("node-2")[0]
    cluster.kill("node-2")
    with hanging(disk):
        cluster.run("start", "--name", "node-2", timeout=240)
        wait_until(lambda: "it hangs" in str(cluster.status()["problems"]), 90)
        assert cluster.query(TOTALS) == totals()
    cluster.wait_until_healthy()


@contextlib.contextmanager
def delayed(cluster, calls, delay):
    """On all of three nodes."""
    pids = [cluster.pid(f"node-{n}") for n in range(3)]
    options = ["-f", "-o", os.devnull, f"--trace={calls}", f"--inject={calls}:delay_enter={delay}"]
    with subprocess.Popen(
        ["strace", "-q", *options, *(f"--attach={pid}" for pid in pids)]
    ) as tracer:
        try:
            traced = f"TracerPid:\t{tracer.pid}\n"
            wait_until(lambda: all(traced in Path(f"/proc/{p}/status").read_text() for p in pids))
            yield
        finally:
            tracer.kill()


def scan(cluster):
    with cluster.connect() as connection:
        connection.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        return connection.execute(TOTALS).fetchall()


def answer_while_every_check_takes_minutes(make):
    cluster = fill(make(nodes=3, disks=1))
    cluster.wait_until_healthy()
    for node, name in itertools.product(range(3), range(3000)):
        (cluster.paths(f"node-{node}")[0] / "files-v1" / f"other-{name}").touch()
    with delayed(cluster, "%%stat", "50ms"):
        end = time.monotonic() + 80
        while time.monotonic() < end:
            assert "it hangs" not in str(cluster.status()["problems"])
            assert scan(cluster) == totals()
            time.sleep(2)


def answer_while_every_sync_takes_minutes(make):
    cluster = fill(make(nodes=3, disks=1))
    cluster.wait_until_healthy()

    def are_all_given_up():
        return all(node["disks"][0]["failure"] for node in cluster.status()["nodes"])

    with ThreadPoolExecutor() as pool:
        with delayed(cluster, "fsync", "1000s"):
            load = pool.submit(load_small, cluster, "second")
            wait_until(are_all_given_up, 240)
            assert scan(cluster) == totals()
        if load.exception():
            cluster.wait_until_healthy()
            load_small(cluster, "second")
    assert scan(cluster) == totals(2)


CASES = [
    start_beside_it,
    answer_while_every_check_takes_minutes,
    answer_while_every_sync_takes_minutes,
    scan_beside_reads_that_wait_for_it,
    repair_while_reads_wait_for_it,
    withdraw_beside_it,
    withdraw_with_a_copy_on_the_other_disk,
    load_rows_that_spill,
    load_while_both_disks_hang,
    repair_what_was_loaded_as_it_began_to_hang,
    exchange_without_a_merger_whose_scans_are_stuck,
]


def run_case(case):
    with cluster_factory() as make:
        case(make)


def run_cases(_folder):
    with ThreadPoolExecutor(len(CASES)) as pool:
        failures = {case.__name__: pool.submit(run_case, case) for case in CASES}
    failures = {name: job.exception() for name, job in failures.items() if job.exception()}
    assert not failures, failures


def test_changes_repair_and_exchanges_outlast_a_hung_disk(tmp_path):
    require(os.access("/dev/fuse", os.R_OK | os.W_OK), "/dev/fuse")
    require(shutil.which("strace"), "strace")
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(run_cases)
