"""Removals on full disks, and then a kill at each step of their purge. It runs in a process of its
own, since it has its own mounts.
"""

import base64
import itertools
import json
import threading

from harness import Cluster, wait_until
from own_network import run_scenario, run_script
from small_disks import leave_room, make_small
from table_life.shaped import BLOCK, FRAGMENT, TILE, Shaped
from table_life.statements import STATEMENTS
from tapped_catalog import tapped

NODES = [f"node-{n}" for n in range(3)]
MOMENTS = ["begun", "built", "committed"]


def has(parts, field, text):
    return any(text in base64.b64decode(part.get(field, "")) for part in parts)


class Trap:
    """From one moment of the purge's next change, no write reaches the catalog."""

    def __init__(self, answer, moment):
        self.pass_on, self.moment, self.is_sprung = answer, moment, threading.Event()
        self.change = b"none yet"  # Its key.

    def answer(self, path, request):
        puts = [step["request_put"] for step in request.get("success", []) if "request_put" in step]
        begins = has(puts, "key", b"/cluster/changes/") and has(puts, "value", b"purge")
        if begins:
            self.change = base64.b64decode(puts[0]["key"])
        is_commit = len(puts) > 1 and has(puts, "key", b"/cluster/root")  # A notice has one.
        commits = is_commit and has(request["compare"], "key", self.change)
        if commits and self.moment == "built":
            self.is_sprung.set()
        if puts and self.is_sprung.is_set():
            return None
        answer = self.pass_on(path, request)
        if (begins and self.moment == "begun") or (commits and json.loads(answer).get("succeeded")):
            self.is_sprung.set()
            return None
        return answer


def remove_on_full_disks(table, disks):
    table.load({2020: FRAGMENT, 2021: FRAGMENT, 2022: BLOCK}, range(2 * TILE))
    mistake = table.load({2022: BLOCK}, range(TILE, 3 * TILE))
    table.cluster.wait_until_healthy()
    table.keep_marks()
    wait_until(lambda: all((disk / "reserve").exists() for disk in disks))
    leave_room(disks, 0)
    table.retract("yr = 2020")
    table.retract_batch(mistake)
    table.withdraw(range(9))
    table.check()
    for disk in disks:
        (disk / "other").unlink()


def scenario(folder):
    cluster = Cluster(folder / "cluster")
    with tapped(cluster, folder, ["controller", "gateway", *["node"] * 3]) as tap:
        disks = [disk for node in NODES for disk in cluster.paths(node)]
        cluster.run("down", "--name", *NODES)
        make_small(disks, folder, mib=64)
        cluster.start(*NODES)
        table, answer = Shaped(cluster), tap.answer
        remove_on_full_disks(table, disks)
        for kills, moment in enumerate(itertools.cycle(MOMENTS)):
            assert kills < 30, "the purge gets no further"
            trap = Trap(answer, moment)
            tap.answer = trap.answer
            cluster.start("controller-0")
            wait_until(lambda trap=trap: trap.is_sprung.is_set() or cluster.status()["purged"], 300)
            if not trap.is_sprung.is_set():
                break
            node = NODES[kills // len(MOMENTS) % len(NODES)]
            cluster.kill("controller-0", node)
            tap.answer = answer
            for prefix in "/leader", "/changes/":
                tap.revoke_leases_under(prefix)
            cluster.start(node)
            table.check(STATEMENTS[kills % 2 :: 2])
        # One change rewrites the runs, one the labels, and one the cubes.
        assert kills >= 3 * len(MOMENTS)
        print(kills, "kills")
        table.check()
        assert not cluster.crashes()


def test_answers_stay_right_and_the_purge_ends(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(scenario)
