"""Disks that rot, shrink and die under a running node cost no answer, and are repaired."""

import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from harness import wait_until

SCHEMA = """
table = "t"
entity = "person bigint"
measures = ["n bigint"]
[dimensions]
place = ["region integer", "site integer"]
"""
FACTS = [(row % 5000, row * row % 1_000_003, row % 7, row % 91) for row in range(60_000)]
QUESTION = "SELECT region, sum(n), count(DISTINCT person) FROM t GROUP BY 1 ORDER BY 1"
EXPECTED = [
    (
        region,
        sum(n for _, n, other, _ in FACTS if other == region),
        len({person for person, _, other, _ in FACTS if other == region}),
    )
    for region in range(7)
]


@pytest.fixture(scope="module")
def loaded(make_module_cluster, tmp_path_factory):
    cluster = make_module_cluster(nodes=3, disks=2)
    cluster.create(SCHEMA)
    path = tmp_path_factory.mktemp("facts") / "t.csv"
    path.write_text("person,n,region,site\n" + "".join("%d,%d,%d,%d\n" % row for row in FACTS))  # noqa: UP031
    cluster.load("t", "all", path)
    return cluster


def runs_of(cluster, node):
    """By digest, which a copy keeps wherever it is."""
    paths = [path for disk in cluster.paths(node) for path in disk.glob("files-v1/*-1-*-*-*-*")]
    return {path.name.split("-")[3]: path for path in paths if not path.suffix}


def contents(cluster, node):
    try:
        return {digest: path.read_bytes() for digest, path in runs_of(cluster, node).items()}
    except FileNotFoundError:
        return None


@contextmanager
def asking(cluster):
    """Checks answers on several connections, from before the block until after it."""
    stop, warm = threading.Event(), threading.Barrier(5, timeout=120)

    def ask():
        with cluster.connect() as connection:
            connection.execute("SET shellcube.result_cache = off")
            for _ in range(20):
                assert connection.execute(QUESTION).fetchall() == EXPECTED
            warm.wait()
            while not stop.is_set():
                assert connection.execute(QUESTION).fetchall() == EXPECTED

    with ThreadPoolExecutor(4) as pool:
        askers = [pool.submit(ask) for _ in range(4)]
        try:
            warm.wait()
            yield
        finally:
            stop.set()
            for asker in askers:
                asker.result()


def flip(path):
    """Alters the measure's values, which come early, and leaves the directory sound."""
    with path.open("r+b") as file:
        middle = path.stat().st_size // 3
        os.pwrite(file.fileno(), bytes(b ^ 1 for b in os.pread(file.fileno(), 64, middle)), middle)


def truncate(path):
    os.truncate(path, path.stat().st_size // 3)


@pytest.mark.parametrize("damage", [flip, truncate, os.unlink])
def test_files_damaged_after_they_were_verified(loaded, damage):
    sound = contents(loaded, "node-2")
    pids = [node["pid"] for node in loaded.status()["nodes"]]
    with asking(loaded):
        for node in ("node-0", "node-1"):
            for path in list(runs_of(loaded, node).values())[::4]:
                damage(path)
        wait_until(lambda: contents(loaded, "node-0") == contents(loaded, "node-1") == sound, 120)
    loaded.wait_until_healthy()
    assert [node["pid"] for node in loaded.status()["nodes"]] == pids


def test_files_that_get_no_lease_are_read_and_still_guarded(loaded):
    """Linux refuses a lease on a file that is open for writing with EAGAIN, as NFS always does."""
    nodes, sound = ["node-0", "node-1", "node-2"], contents(loaded, "node-2")
    with ExitStack() as files:
        loaded.kill(*nodes)
        for node in nodes:
            for path in runs_of(loaded, node).values():
                files.enter_context(path.open("r+b"))
        loaded.start(*nodes)
        with asking(loaded):
            for path in list(runs_of(loaded, "node-0").values())[::4]:
                flip(path)
            wait_until(lambda: contents(loaded, "node-0") == sound, 120)
    loaded.wait_until_healthy()


def test_the_scrub_finds_what_no_query_reads(loaded):
    sound = contents(loaded, "node-2")
    flip(next(iter(runs_of(loaded, "node-2").values())))
    wait_until(lambda: contents(loaded, "node-2") == sound, 120)
    assert "is damaged, and is set aside" in loaded.log("node-2")


def test_a_dead_disks_files_move_to_the_other(loaded):
    sound = contents(loaded, "node-0")
    dead = loaded.paths("node-0")[0]
    with asking(loaded):
        blocker = dead.with_name("blocker")
        blocker.write_text("no folder can be made here")
        while dead.is_dir():
            shutil.rmtree(dead, ignore_errors=True)
            if not dead.exists():
                blocker.rename(dead)
        wait_until(lambda: "is out of use" in loaded.log("node-0"))
        wait_until(lambda: contents(loaded, "node-0") == sound, 120)
    # Only runs were compared, and its cube, dictionary and state files may come after them.
    wait_until(lambda: loaded.status()["nodes"][0]["missing_files"] == 0)
    assert loaded.member("node-0")["state"] == "up"
    assert any(disk["failure"] for disk in loaded.member("node-0")["disks"])
