"""Withdrawal, retraction and drop on small file systems that are nearly or quite full. It runs in
a process of its own, since it has its own mounts.
"""

import contextlib
import os
import shutil
import subprocess
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, wait_until
from own_network import run_scenario, run_script
from typed_table import TypedTable, make_rows, write_parquet


def rows_of(people, count, seed):
    rows = make_rows(count, seed)
    return [(people[at % len(people)], *row[1:]) for at, row in enumerate(rows)]


# Runs of both batches hold people from 2000 to 3999.
KEPT, RETRACTED = rows_of(range(4000), 120_000, 1), rows_of(range(2000, 5000), 60_000, 2)
WITHDRAWN = range(0, 5000, 3)
QUESTIONS = [
    "SELECT region, count(*), max(minutes) FROM {0} GROUP BY 1",
    "SELECT count(DISTINCT person), count(*) FROM {0} WHERE fasting",
    "SELECT n, count(*) FROM (SELECT count(*) AS n FROM {0} GROUP BY person) AS p GROUP BY 1",
    (
        "SELECT count(*) FROM (SELECT person FROM {0} GROUP BY 1 "
        "HAVING count(*) FILTER (WHERE minutes = 7) = 0) AS p"
    ),
    "SELECT count(*) FROM (SELECT DISTINCT person, year FROM {0}) AS p",
    "SELECT count(*) FROM {0} WHERE person IN (SELECT person FROM {0} WHERE minutes = 7)",
    "SELECT person, minutes FROM {0} WHERE person BETWEEN 3000 AND 3001",
]


def expected(rows):
    by_region = defaultdict(list)
    for row in rows:
        by_region[row[1]].append(row[7])
    fasting = [row[0] for row in rows if row[5]]
    visits, sevens = Counter(row[0] for row in rows), {row[0] for row in rows if row[7] == 7}
    answers = [
        [(region, len(all), max(filter(None, all))) for region, all in by_region.items()],
        [(len(set(fasting)), len(fasting))],
        Counter(visits.values()).items(),
        [(len(visits.keys() - sevens),)],
        [(len({(row[0], row[3]) for row in rows}),)],
        [(sum(visits[person] for person in sevens),)],
        [(row[0], row[7]) for row in rows if row[0] in (3000, 3001)],
    ]
    return [Counter(list(answer)) for answer in answers]


@contextlib.contextmanager
def asking(table, by_epoch):
    """Checks every answer against its epoch's facts, until the block ends."""
    stop = threading.Event()

    def ask():
        seen = set()
        with table.cluster.connect() as connection:
            connection.execute("SET shellcube.result_cache = off")
            while not stop.wait(0.2):
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                [(epoch,)] = connection.execute("SELECT shellcube.epoch()")
                for question, answer in zip(QUESTIONS, by_epoch[epoch], strict=True):
                    assert Counter(connection.execute(question.format(table.name))) == answer
                connection.execute("COMMIT")
                seen.add(epoch)
        return seen

    with ThreadPoolExecutor(1) as pool:
        asker = pool.submit(ask)
        try:
            yield
        finally:
            stop.set()
        assert max(by_epoch) in asker.result()


def resize(disk, fullness):
    size = int(shutil.disk_usage(disk).used / fullness)
    subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)


def fill(disk):
    with (disk / "other").open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(os.urandom(4096))


def erase_on_full_disks(cluster, folder, disks):
    table = TypedTable(cluster)
    table.load("kept", write_parquet(folder / "kept", KEPT))
    epoch = table.load("retracted", write_parquet(folder / "retracted", RETRACTED))
    wait_until(lambda: cluster.status()["shards_to_compact"] == 0)
    # Its purge shows that clean-up has run.
    cluster.run("withdraw", "--table", table.name, "--allow-unknown", -1)
    wait_until(lambda: cluster.status()["purged"])
    for disk in disks:
        resize(disk, 0.9)

    def remaining(rows):
        return [row for row in rows if row[0] not in WITHDRAWN]

    stages = [KEPT + RETRACTED, remaining(KEPT + RETRACTED), remaining(KEPT)]
    with asking(table, dict(enumerate(map(expected, stages), epoch + 1))):
        wait_until(lambda: cluster.status()["nodes"][0]["disks"][0]["free_bytes"] < 1 << 20)
        done = cluster.run("withdraw", "--table", table.name, *WITHDRAWN)
        assert f"removing {len(stages[0]) - len(stages[1]):,} rows" in done.stdout
        assert not cluster.status()["purged"]
        table.run("retract", "--batch", "retracted")
        cluster.restart("controller-0", "controller-1", "controller-2")
        wait_until(lambda: cluster.status()["purged"], 300)
    table.assert_holds(stages[-1])
    assert table.query("SELECT facts FROM shellcube.tables") == [(len(stages[-1]),)]
    assert "Path: cube" in str(table.query("EXPLAIN " + QUESTIONS[0]))

    for disk in disks:
        fill(disk)
    table.run("withdraw", "--allow-unknown", 1)
    assert table.query("SELECT count(*) FROM {} WHERE person = 1") == [(0,)]
    table.run("drop")
    wait_until(lambda: cluster.status()["purged"])
    assert not [run for disk in disks for run in disk.glob("files-v1/*-1-*-*-*-*")]
    cluster.wait_until_healthy()


def start_without_a_mount(cluster, disk):
    cluster.kill("node-0")
    subprocess.run(["umount", disk], check=True)
    shutil.rmtree(disk)
    disk.mkdir()
    starting = cluster.spawn("start", "--name", "node-0")
    wait_until(lambda: f"nothing is mounted at {disk}" in cluster.log("node-0"))
    assert not list(disk.iterdir())
    subprocess.run(["mount", "-t", "tmpfs", "new", disk], check=True)
    starting.communicate()
    cluster.wait_until_healthy()


def on_small_disks(folder):
    cluster = Cluster(folder / "cluster")
    try:
        cluster.up("--nodes", 3, "--disks", 1)
        disks = [disk for node in range(3) for disk in cluster.paths(f"node-{node}")]
        cluster.down()
        for disk in disks:
            kept = shutil.copytree(disk, folder / "kept" / disk.parent.name)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", disk], check=True)
            shutil.copytree(kept, disk, dirs_exist_ok=True)
        shutil.rmtree(folder / "kept")
        cluster.up()
        erase_on_full_disks(cluster, folder, disks)
        start_without_a_mount(cluster, disks[0])
    finally:
        cluster.down()


def test_erasure_on_full_disks(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(on_small_disks)
