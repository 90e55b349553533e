"""One machine's part of a seeded schedule of faults, for a cluster on separate machines.

Every machine works out the same schedule from the seed, so they need not talk. None can tell when
the cluster has recovered, so the same two nodes and two catalog members take all loss of data.
"""

import json
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from history import faults
from history.lab import Lab, role_of

ROUND_S = 8
# Rounds of an era hit the same two nodes. The last ones are quiet, so that those nodes recover.
ERA_ROUNDS = 7
QUIET_ROUNDS = 2
LONG_HOLD_S = 20  # Outlasts a node's place in the ring.


@dataclass
class Step:
    at_s: float
    kind: str
    target: str
    hold_s: float
    seed: float


@contextmanager
def full_disk(aim: faults.Aim) -> faults.Outcome:
    """Fills the whole file system that holds the member's first disk."""
    with faults.filled(aim.lab.disks(aim.target)[0]):
        yield ""


@contextmanager
def clock_jump(aim: faults.Aim) -> faults.Outcome:
    """Steps the whole machine's calendar clock, and so reaches etcd too."""
    jump = aim.chance.choice(faults.CLOCK_JUMPS_S)
    time.clock_settime(time.CLOCK_REALTIME, time.time() + jump)
    try:
        yield f"{jump:+} s"
    finally:
        time.clock_settime(time.CLOCK_REALTIME, time.time() - jump)


Kinds = dict[str, faults.Kind]


def kinds_for(lab: Lab, whole_machine: bool) -> Kinds:
    """Machines must have the same tools, or their schedules differ."""
    kinds = faults.kinds(lab)
    kinds.pop("clock_jump", None)
    if whole_machine:
        for inject in (full_disk, clock_jump):
            kinds[inject.__name__] = faults.Kind(inject, ["node", "catalog", "gateway"])
    return kinds


def schedule(lab: Lab, kinds: Kinds, seed: int, seconds: float) -> Iterator[Step]:
    chance = random.Random(f"schedule {seed}")
    named = {role: lab.named(role) for role in ("node", "catalog", "controller", "gateway")}
    doomed = {*chance.sample(named["node"], 2), *chance.sample(named["catalog"], 2)}
    for era in range(int(seconds // (ROUND_S * ERA_ROUNDS))):
        pools = {role: sorted(doomed & {*names}) for role, names in named.items()}
        pools = pools if era % 2 else named
        victims = [*chance.sample(pools["node"], 2), *chance.sample(pools["catalog"], 2)]
        victims += [*chance.sample(named["controller"], 2), chance.choice(named["gateway"])]
        for target in victims:
            allowed = {
                name: kind.weight
                for name, kind in kinds.items()
                if role_of(target) in kind.roles
                and (not kind.destroys or target in doomed or role_of(target) == "gateway")
            }
            at_s = era * ERA_ROUNDS * ROUND_S + chance.uniform(0, 1)
            last_s = at_s + (ERA_ROUNDS - QUIET_ROUNDS) * ROUND_S
            while at_s < last_s - 1:
                kind = chance.choices(list(allowed), list(allowed.values()))[0]
                hold_s = min(chance.choice([0.2, 1, 1, 2, 2, 4, 6, LONG_HOLD_S]), last_s - at_s)
                yield Step(at_s, kind, target, hold_s, chance.random())
                at_s += hold_s + chance.uniform(1, 3)


def disturb(lab: Lab, kinds: Kinds, host: str, start: float, steps: list[Step], out: Path) -> None:
    """`start` is a Unix time. Appends each fault to `out`, with times that ignore clock jumps."""
    offset = time.time() - time.monotonic()
    suffering: set[str] = set()

    def now() -> float:
        return time.monotonic() + offset

    def note(kind: str, target: str, began: float, detail: str) -> None:
        fault = {"kind": kind, "target": target, "start": began, "end": now(), "detail": detail}
        with out.open("a") as file:
            file.write(json.dumps(fault) + "\n")

    def suffer(name: str) -> None:
        own = [step for step in steps if step.target == name]
        if any(step.kind == "old_disk" for step in own):
            faults.copy_disks(faults.Aim(lab, None, name, random.Random(0), []))
        for step in own:
            time.sleep(max(0, start + step.at_s - now()))
            began = now()
            aim = faults.Aim(lab, None, name, random.Random(step.seed), [])
            suffering.add(name)
            try:
                with kinds[step.kind].inject(aim) as detail:
                    time.sleep(step.hold_s)
                # As systemd would. A full disk may also have stopped a member beside this one.
                for one in [name, *(other for other in here if other not in suffering)]:
                    if not lab.pid(one):
                        lab.start(one)
            except subprocess.SubprocessError as failure:
                print(failure, flush=True)
                detail = "it did not start again"
            suffering.remove(name)
            if detail is not None:
                shared = kinds[step.kind].inject in (full_disk, clock_jump)
                note(step.kind, " ".join(here) if shared else name, began, detail)

    here = [name for name, entry in lab.members().items() if entry["host"] == host]
    with ThreadPoolExecutor(max(1, len(here))) as pool:
        list(pool.map(suffer, here))
