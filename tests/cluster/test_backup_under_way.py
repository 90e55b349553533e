"""A running backup gets the files that it has pinned, whatever the operator does meanwhile."""

import signal
import time

from test_controller import CATALOG

from backed_up import drop, load, people
from held_up import backup_under_way, needs_strace
from points import point

SMALL = ("--threads", 1, "--memory-mib", 256)
pytestmark = needs_strace


def loaded_since_a_backup(make_cluster, folder):
    cluster = make_cluster(nodes=3, disks=1, options=SMALL)
    cluster.run("backup", "--to", folder)
    load(cluster, "visits", "one", 1, 2)
    return cluster


def test_it_follows_its_files_off_removed_nodes(make_cluster, tmp_path):
    cluster = loaded_since_a_backup(make_cluster, tmp_path)
    with backup_under_way(cluster, tmp_path):
        cluster.run("node add", "--count", 3, "--no-wait", *SMALL)
        cluster.run("node remove", "node-0", "node-1", "node-2")
    drop(cluster, "visits")
    cluster.run("restore", "--from", tmp_path)
    assert people(cluster, "visits") == [1, 2]


def test_clean_up_waits_for_its_pin_in_a_new_catalog(make_cluster, tmp_path):
    cluster = loaded_since_a_backup(make_cluster, tmp_path)
    with backup_under_way(cluster, tmp_path) as backup:
        drop(cluster, "visits")
        cluster.kill(*CATALOG)
        cluster.run("reset-catalog")
        backup.send_signal(signal.SIGSTOP)
        with cluster.spawn("start", "--name", *CATALOG):
            # Less than a pin lasts, and more than the gateway needs to record its own.
            time.sleep(15)
            backup.send_signal(signal.SIGCONT)


def test_a_killed_backup_leaves_the_last_one_whole_and_all_files_private(make_cluster, tmp_path):
    cluster = loaded_since_a_backup(make_cluster, tmp_path)
    cluster.run("backup", "--to", tmp_path)
    drop(cluster, "visits")
    load(cluster, "labs", "one", 3)
    with point("backup.copied") as copied:
        backup = cluster.spawn("backup", "--to", tmp_path, "--keep", 1)
        copied.reached(backup.pid).kill()
    backup.communicate()
    assert {path.stat().st_mode & 0o077 for path in tmp_path.rglob("*") if path.is_file()} == {0}
    drop(cluster, "labs")
    cluster.run("restore", "--from", tmp_path)
    assert people(cluster, "visits") == [1, 2]
