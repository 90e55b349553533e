"""A local cluster in four racks, whose clocks disagree, and the loss of a whole rack."""

import itertools
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Any

from history import faults
from history.lab import Lab, role_of
from history.nemesis import Nemesis

RACKS = 4
HOLD_S = 45  # Its repair begins after 30 s.
SKEWS_S = [0, 0, 0, -7200, -300, -20, 20, 300, 7200]


class RackedLab(Lab):
    def label_racks(self) -> None:
        def labelled(entry: re.Match[str]) -> str:
            return f"{entry[0]}rack = 'r{(int(entry[1]) + (entry[2] == 'gateway')) % RACKS}'\n"

        path = self.cluster / "cluster.toml"
        path.write_text(
            re.sub(r"(?s)\nid = (\d+)\n.*?role = '(\w+)'\n", labelled, path.read_text())
        )
        self.run("node add", "--name", *self.named("node"))

    def options_for(self, actor: str) -> dict[str, Any]:
        """Each start of a process or command draws a new skew.

        PostgreSQL is spared: its handler of alarms can get the real time, and end statements.
        """
        options = super().options_for(actor)
        is_free = actor and actor not in self.environments and role_of(actor) != "catalog"
        if is_free and (skew := random.choice(SKEWS_S)):
            options["env"] |= {
                "LD_PRELOAD": str(faults.FAKETIME),
                "FAKETIME": f"{skew:+}",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_DISABLE_SHM": "1",
                "NO_FAKE_STAT": "1",
            }
        return options


class RackNemesis(Nemesis):
    """Unless `status` calls the rack vital, the other racks must go on with queries and loads."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._is_racks_turn = itertools.cycle([False, True, False, False, False])
        self._rack_faults = itertools.cycle(["kill", "split", "pause"])

    def _round(self, chance: random.Random) -> None:
        if not next(self._is_racks_turn):
            super()._round(chance)
        elif self._settle():
            self._lose_rack(f"r{chance.randrange(RACKS)}", next(self._rack_faults), chance)
            self._settle()

    def _lose_rack(self, rack: str, kind: str, chance: random.Random) -> None:
        names = [name for name, entry in self._lab.members().items() if entry.get("rack") == rack]
        plan = [(kind, " ".join(names))] if kind == "split" else [(kind, name) for name in names]
        is_vital = any(vital["name"] == rack for vital in self._status["vital_racks"])
        print(f"{self._log.now():.0f} s: {kind} of rack {rack}, vital: {is_vital}", flush=True)
        self._close_windows([name for name in self._open_windows if is_vital or name in names])
        released = Event()
        with ThreadPoolExecutor(len(plan)) as pool:
            jobs = [pool.submit(self._inject, *s, 0, released, chance.random()) for s in plan]
            until = time.monotonic() + HOLD_S
            if not is_vital:
                self._await_loads(plan)
            time.sleep(max(0, until - time.monotonic()))
            released.set()
        for job in jobs:
            job.result()
