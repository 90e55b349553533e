"""A node shows a disk from before a purge, and dies before that is cleaned."""

import contextlib
import shutil
import threading

import pytest
from test_backups_after_upgrades import LEAVER, load_two_people
from test_lost_disks import nodes

from harness import wait_until
from tapped_catalog import reads_of, tapped


class FalselyPurged(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=FalselyPurged, reason="bugs/purged-forgets-an-old-disk.md")
def test_the_next_controller_knows_of_the_old_disk(make_cluster, tmp_path):
    def hold_clean_up(request):
        if [key.rstrip("/").split("/")[-1] for key in reads_of(request)] == held_read:
            is_held.set()
            is_free.wait()

    def has_leaver(node):
        files = cluster.paths(node)[0].parent.glob("*/files-v1/*")
        return any(LEAVER.encode() in f.read_bytes() for f in files)

    cluster, held_read = make_cluster(start=False), ["root", "changes", "pins"]
    is_held, is_free = threading.Event(), threading.Event()
    hosts = ["controller", "node,gateway", *["node"] * 4]
    with tapped(cluster, tmp_path, hosts) as tap, contextlib.ExitStack() as stack:
        stack.callback(is_free.set)
        load_two_people(cluster)
        cluster.kill("controller-0")  # So that no file goes while they are searched.
        node = next(filter(has_leaver, nodes(*range(5))))
        disks = cluster.paths(node)[0].parent
        cluster.kill(node)
        shutil.copytree(disks, tmp_path / "old")
        cluster.start(node, "controller-0")
        cluster.run("withdraw", "--table", "t", LEAVER)
        wait_until(lambda: cluster.status()["purged"], 180)

        tap.before_request = hold_clean_up
        assert is_held.wait(60)
        cluster.kill(node)
        shutil.rmtree(disks)
        shutil.copytree(tmp_path / "old", disks)
        cluster.start(node)
        wait_until(lambda: (status := cluster.status())["leader"] and not status["purged"])
        cluster.kill(node)
        is_free.set()
        cluster.restart("controller-0")
        assert has_leaver(node)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: cluster.status()["purged"], 90)
            raise FalselyPurged
