"""Commands don't wait for upkeep that isn't theirs, and `status` says what upkeep waits for."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_load_faults import await_message
from test_lost_disks import CONTROLLERS
from test_purge_progress import files_with_secret, fill_with_secret

from harness import free_port, wait_until
from held_up import held_up, needs_strace
from small_table import TOTALS, fill


def test_a_backup_waits_for_no_removal_that_came_after_it(make_cluster, tmp_path):
    cluster, folder = fill_with_secret(make_cluster(nodes=3), tmp_path), tmp_path / "backup"
    cluster.run("backup", "--to", folder)
    assert files_with_secret(folder)
    cluster.kill(*CONTROLLERS)
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 7777, *range(800, 1000))
    has_ended = threading.Event()

    def withdraw(first):
        if not has_ended.is_set():
            cluster.run(
                "withdraw", "--table", "visits", "--allow-unknown", *range(first, first + 2)
            )

    with ThreadPoolExecutor(4) as pool:  # So that one always waits for the table's lock.
        removals = [pool.submit(withdraw, first) for first in range(0, 800, 2)]
        try:
            cluster.run("backup", "--to", folder, "--keep", 1, timeout=600)
            assert not removals[-1].done()
        finally:
            has_ended.set()
    assert not any(removal.exception() for removal in removals)
    assert files_with_secret(folder) == []


def test_status_names_the_change_that_holds_up_a_purge(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.create("table = 'other'\ndimensions.n = ['n integer']")
    (tmp_path / "a.csv").write_text("n\n1\n")
    part = "--part", "1/2", "--listen", f"127.0.0.1:{free_port()}"
    with cluster.spawn("load", "--table=other", "--batch=open", tmp_path / "a.csv", *part) as load:
        try:
            await_message(load, "waiting for part 2")
            cluster.run("withdraw", "--table", "visits", "--allow-unknown", 1)
            wait_until(lambda: "has not ended" in cluster.run("status").stdout)
        finally:
            load.kill()
    wait_until(lambda: cluster.status()["purged"], 180)
    with cluster.connect() as session:
        session.execute("BEGIN; DECLARE k CURSOR FOR SELECT * FROM visits; FETCH 1 FROM k")
        cluster.run("withdraw", "--table", "visits", "--allow-unknown", 2)
        wait_until(lambda: "a transaction or a command" in cluster.run("status").stdout)


@needs_strace
@pytest.mark.quiet
def test_a_builder_whose_reads_hang_is_found_slow_before_its_disk_is_given_up(make_cluster):
    """That verdict is what takes a build from it, and so frees the table's lock."""
    cluster = fill(make_cluster(disks=1))
    cluster.restart("node-2")  # So that it has yet to open its runs.
    cluster.wait_until_healthy()
    (disk,), verdicts = cluster.paths("node-2"), []

    def is_given_up():
        session.execute(TOTALS)
        problems = str(cluster.status()["problems"])
        verdicts.append(f"disk {disk}" in problems)
        return "it hangs" in problems

    runs = list(disk.glob("files-v1/1-1-*"))
    with held_up(cluster.pid("node-2"), "openat", runs), cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        wait_until(is_given_up, 240)
    if 2 * sum(verdicts) < len(verdicts):
        raise TimeoutError("it passed for sound until its disk was given up")
