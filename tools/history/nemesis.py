"""Injects seeded rounds of faults, within what the promises allow, and notes what must survive.

A round is a few faults at once. The next may follow before the cluster has recovered, so that
faults land in repair too. Between two times that it is seen to be whole, at most two nodes and two
catalog members lose data.
"""

import contextlib
import random
import subprocess
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Any

from history import blackout, faults
from history.lab import Lab, role_of
from history.record import Fault, Log, Stall, Window
from history.recorder import RECOVERY_PATIENCE_S
from history.writers import LOADERS, Writers

# The longer ones outlast a controller's lease, a change's, a node's place in the ring and a pin.
HOLDS_S = {0.2: 5, 1: 8, 2: 6, 4: 3, 7: 2, 12: 1, 18: 1, 24: 1}
SPLIT_HOLD_S = 18  # For one side to commit, and the other side's clients to time out and ask again.
SPLITS: dict[str, faults.Injector] = {"split": faults.split, "partial_split": faults.partial_split}
ROLES = {"node": 8, "catalog": 3, "controller": 3, "loader": 3, "gateway": 2}
TOLERATED = 2
LOAD_PATIENCE_S = 90
SETTLING_SHARE = 0.5
REBALANCING_SHARE = 0.4
WORK = {
    "under_replicated": "repair",
    "misplaced_shards": "rebalancing",
    "shards_to_compact": "compaction",
}


class Nemesis:
    def __init__(self, lab: Lab, log: Log, seed: int, only: list[str] | None) -> None:
        self._lab = lab
        self._log = log
        self._seed = seed
        self._kinds = {n: kind for n, kind in faults.kinds(lab).items() if not only or n in only}
        self._blackouts = [name for name in blackout.KINDS if not only or name in only]
        self._splits_partly = lab.isolated and (not only or "partial_split" in only)
        self._writers: Writers
        self._status: dict[str, Any] = {}
        self._flipped: list[tuple[Path, bytes]] = []
        self._open_windows: dict[str, float] = {}
        # Since the cluster was last whole.
        self._touched: set[str] = set()
        self._damaged: set[str] = set()
        self._excused: set[str] = set()  # Members whose disks give them cause to exit.
        print("faults:", *self._kinds, *self._blackouts, flush=True)

    def run(self, writers: Writers, running: Callable[[], bool]) -> None:
        self._writers = writers
        whole = self._settle()
        number = 0
        # A slow start can use up a short run's time.
        while whole and (running() or number == 0):
            number += 1
            chance = random.Random(f"round {number} {self._seed}")
            if self._splits_partly and (number % 16 == 13 or not (self._kinds or self._blackouts)):
                if whole := self._settle():
                    self._split_partly(random.Random(f"partial split {number} {self._seed}"))
                    whole = self._settle()
                if not whole or not (self._kinds or self._blackouts):
                    continue
            if not self._kinds or (self._blackouts and number % 16 == 9):
                self._black_out(chance)
                whole = self._settle()
                continue
            if not self._touched and number % 8 == 1:
                self._copy_disks(chance)
            if not self._touched and chance.random() < REBALANCING_SHARE:
                self._rebalance(chance)
            self._round(chance)
            if chance.random() < SETTLING_SHARE or number % 8 == 0:
                whole = self._settle()
            else:
                self._look()
        if whole:
            self._settle()
        self._close_windows(list(self._open_windows))

    def _round(self, chance: random.Random) -> None:
        hold_s = chance.choices(list(HOLDS_S), list(HOLDS_S.values()))[0]
        shapes = [self._scatter, self._sweep, self._split]
        weights = [12, 2, 1 if self._lab.isolated else 0]
        plan = (shape := chance.choices(shapes, weights)[0])(chance)
        if shape == self._split:
            hold_s = max(hold_s, SPLIT_HOLD_S)
        self._carry_out(plan, hold_s, chance)

    def _split_partly(self, chance: random.Random) -> None:
        """Requires: the cluster is whole. The loader is on the side without etcd's leader."""
        by_rank = sorted(self._status["catalog"], key=_leads_the_catalog)
        side = [member["name"] for member in by_rank[-TOLERATED:]]
        counts = {"gateway": 1, "node": TOLERATED, "controller": 1}
        side += [one for r, n in counts.items() for one in chance.sample(self._lab.named(r), n)]
        self._carry_out([("partial_split", " ".join(side))], SPLIT_HOLD_S, chance)

    def _carry_out(self, plan: list[tuple[str, str]], hold_s: float, chance: random.Random) -> None:
        self._touched |= {name for _, target in plan for name in target.split()}
        if self._count(self._touched, "node") > TOLERATED:
            self._touched |= set(self._lab.named("gateway"))
        self._close_windows([name for name in self._open_windows if name in self._touched])
        released = Event()
        with ThreadPoolExecutor(len(plan) + 1) as pool:
            jobs = [pool.submit(self._inject, *s, hold_s, released, chance.random()) for s in plan]
            if hold_s >= 2 and self._loads_must_go_on():
                self._await_loads(plan)
            released.set()
        for job in jobs:
            job.result()

    def _black_out(self, chance: random.Random) -> None:
        """Requires: the cluster is whole. The kinds take turns."""
        self._blackouts.append(kind := self._blackouts.pop(0))
        self._touched = self._damaged = set(self._lab.members())
        self._close_windows(list(self._open_windows))
        witnesses = [node["name"] for node in self._status["nodes"] if node["witness"]]
        fault = Fault(kind, " ".join(self._lab.members()), self._log.now())
        stop = blackout.Blackout(self._lab, witnesses, chance)
        fault.detail = blackout.KINDS[kind](stop, lambda: self._await_loads([(kind, "")]))
        fault.end = self._log.now()
        self._log.write(fault)

    def _loads_must_go_on(self) -> bool:
        most = max(self._count(self._touched, role) for role in ("node", "catalog"))
        return most <= TOLERATED and "loader" not in self._touched

    def _await_loads(self, plan: list[tuple[str, str]]) -> None:
        """Returns once more batches are acknowledged than can have been under way."""
        time.sleep(1)
        wanted = self._writers.batches + LOADERS + 1
        deadline = time.monotonic() + LOAD_PATIENCE_S
        while self._writers.batches < wanted:
            if time.monotonic() > deadline:
                self._log.write(Stall(self._log.now(), f"loads do not go on under {plan}"))
                return
            time.sleep(0.1)

    def _scatter(self, chance: random.Random) -> list[tuple[str, str]]:
        """Different faults on different members, of whom at most two are nodes."""
        plan: dict[str, str] = {}
        wanted = chance.choice([1, 3, 4, 5, 6, 7])
        while len(plan) < wanted:
            name, kind = chance.choices(
                list(self._kinds.items()), [kind.weight for kind in self._kinds.values()]
            )[0]
            role = chance.choices(kind.roles, [ROLES[role] for role in kind.roles])[0]
            target = chance.choice(self._lab.named(role) or [role])
            if role == "controller" and chance.random() < 0.6:
                target = self._status["leader"] or target
            crowded = self._count({*plan, target}, role) > TOLERATED
            ruinous = kind.destroys and self._count({*self._damaged, target}, role) > TOLERATED
            if crowded or ruinous or target in plan:
                if chance.random() < 0.1:
                    break
                continue
            plan[target] = name
            if kind.destroys:
                self._damaged.add(target)
            if name in ("full_disk", "failing_disk") and role != "node":
                self._excused.add(target)
        return [(name, target) for target, name in plan.items()]

    def _sweep(self, chance: random.Random) -> list[tuple[str, str]]:
        """One fault on a majority of some role, or on everything."""
        named = self._lab.named
        targets = chance.choice(
            [
                named("catalog"),
                named("catalog") + named("controller"),
                chance.sample(named("catalog"), 3) + chance.sample(named("node"), 2),
                chance.sample(named("node"), chance.randint(3, self._lab.nodes)),
                [*self._lab.members(), "loader"],
            ]
        )
        names = [name for name in ("kill", "kill", "pause") if name in self._kinds]
        if not names:
            return self._scatter(chance)
        name = chance.choice(names)
        return [(name, target) for target in targets]

    def _split(self, chance: random.Random) -> list[tuple[str, str]]:
        """Mostly strands a gateway with a minority of each role, where it could go stale."""
        everyone = [*self._lab.members(), "loader"]
        side = chance.sample(everyone, len(everyone) // 2)
        if chance.random() < 0.7:
            counts = {"gateway": 1, "node": 2, "catalog": 2, "controller": 1}
            side = [one for r, n in counts.items() for one in chance.sample(self._lab.named(r), n)]
        return [("split", " ".join(side))]

    def _inject(self, name: str, target: str, hold_s: float, released: Event, seed: float) -> None:
        chance = random.Random(seed)
        time.sleep(chance.uniform(0, 0.3))
        during = [work for figure, work in WORK.items() if self._status[figure]]
        during += ["a change"] if self._writers.running else []
        fault = Fault(name, target, self._log.now(), during=during)
        aim = faults.Aim(self._lab, self._writers, target, chance, self._flipped)
        inject = SPLITS.get(name) or self._kinds[name].inject
        with inject(aim) as detail:
            time.sleep(hold_s * chance.uniform(0.7, 1))
            released.wait()
        if detail is not None and not aim.missed:
            fault.end, fault.detail = self._log.now(), detail
            self._log.write(fault)

    def _copy_disks(self, chance: random.Random) -> None:
        for name in self._lab.members():
            aim = faults.Aim(self._lab, self._writers, name, chance, self._flipped)
            wanted = not aim.old_copy.exists() or chance.random() < 0.3
            # A gateway's copy would be torn, since its PostgreSQL goes on writing.
            if wanted and role_of(name) in ("node", "catalog"):
                faults.copy_disks(aim)

    def _rebalance(self, chance: random.Random) -> None:
        """Starts the next step of: drain a node and take it back, or add one and remove it."""
        nodes = self._status["nodes"]
        draining = next((node for node in nodes if node["draining"]), None)
        run = self._lab.run
        try:
            if draining and len(nodes) > self._lab.nodes:
                run("node remove", draining["name"])
            elif draining:
                run("node add", "--name", draining["name"], "--no-wait")
            elif len(nodes) > self._lab.nodes:
                run("node drain", nodes[-1]["name"], "--no-wait")
            elif chance.random() < 0.5:
                run("node drain", chance.choice(nodes)["name"], "--no-wait")
            else:
                name = f"node-{self._lab.settings()['next_node_id']}"
                run("node add", "--threads", 2, "--no-wait", actor=name)
        except subprocess.SubprocessError as failure:
            self._log.write(Stall(self._log.now(), str(failure)))
        self._look()

    def _look(self) -> None:
        """Restarts members that have exited, as systemd would, and reads the status."""
        for name in self._lab.members():
            if self._lab.pid(name):
                continue
            # etcd exits when it finds that its seat has been given away.
            if role_of(name) != "catalog" and name not in self._excused:
                self._log.write(Stall(self._log.now(), f"{name} exited by itself"))
            self._lab.start(name)
        self._status = self._lab.status()

    def _settle(self) -> bool:
        """Waits until the cluster is whole. After damage, it must stay so past a heartbeat."""
        deadline = time.monotonic() + RECOVERY_PATIENCE_S
        whole_since = None
        while time.monotonic() < deadline:
            now = time.monotonic()
            problems = self._problems()
            whole_since = None if problems else whole_since or now
            if whole_since and (not self._damaged or now - whole_since > 1.5):
                self._touched, self._damaged, self._excused = set(), set(), set()
                for name in self._lab.named("gateway"):
                    self._open_windows.setdefault(name, self._log.now())
                return True
            time.sleep(0.3)
        self._log.write(Stall(self._log.now(), f"the cluster does not recover: {problems}"))
        return False

    def _problems(self) -> list[str]:
        self._flipped[:] = [(p, bad) for p, bad in self._flipped if _is_unnoticed(p, bad)]
        self._look()
        problems = [*self._status["problems"], *(f"{path} is bad" for path, _ in self._flipped[:3])]
        nodes = self._status["nodes"]
        if any(node["in_ring"] == node["draining"] for node in nodes):
            problems.append("the ring is not complete")
        if sum(bool(node["witness"]) for node in nodes) < 5:
            problems.append("there are under five witnesses")
        return problems

    def _close_windows(self, gateways: list[str]) -> None:
        for name in gateways:
            self._log.write(Window(name, self._open_windows.pop(name), self._log.now()))

    @staticmethod
    def _count(names: set[str], role: str) -> int:
        return sum(role_of(name) == role for name in names)


def _leads_the_catalog(member: dict[str, Any]) -> bool:
    with urllib.request.urlopen(f"http://{member['metrics']}/metrics") as reply:
        return b"\netcd_server_is_leader 1" in reply.read()


def _is_unnoticed(path: Path, damaged: bytes) -> bool:
    """Whether the file still has these bytes, under whatever tag. A witness's file has no scrub."""
    stem = path.name.rpartition("-")[0]
    for found in path.parent.glob(f"{stem}-*") if stem else []:
        with contextlib.suppress(FileNotFoundError):
            if not found.suffix and found.read_bytes() == damaged:
                return True
    return False
