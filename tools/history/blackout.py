"""Whole stops, arranged so that the members that return first know nothing of the last batches."""

import contextlib
import random
import time
from collections.abc import Callable

from history import faults
from history.lab import Lab, empty, role_of

HOLD_S = 12  # For the first to elect leaders and start PostgreSQL, and for clients to ask them.


class Blackout:
    """Two witnesses and two catalog members miss some batches, and then everything stops."""

    def __init__(self, lab: Lab, witnesses: list[str], chance: random.Random) -> None:
        self._lab = lab
        self._chance = chance
        self._nodes = chance.sample(witnesses, len(witnesses))
        self._catalog = chance.sample(lab.named("catalog"), 4)

    def with_lost_disks(self, await_loads: Callable[[], None]) -> str:
        """Two more of each come back old or empty, which is as much as the promises allow."""
        damaged = [*self._nodes[2:4], *self._catalog[2:]]
        for name in damaged:
            faults.copy_disks(self._aim(name))
        self._stop(await_loads)
        emptied = [self._catalog[3], *self._chance.sample(damaged[:2], self._chance.randint(0, 2))]
        for name in damaged:
            self._empty(name) if name in emptied else faults.put_back(self._aim(name))
        self._start_first([*self._nodes[:4], *self._catalog, *self._lab.named("controller")])
        self._start(list(self._lab.members()))
        return f"lost {' '.join(damaged)}, of which {' '.join(emptied)} empty"

    def with_missing_records(self, await_loads: Callable[[], None]) -> str:
        """Three more witnesses start with no record, as on empty disks, and later get it back.

        Their other files stay, so that an older epoch would show as answers and not as failures.
        """
        self._stop(await_loads)
        missing = self._nodes[2:5]
        paths = [disk / "witness" for name in missing for disk in self._lab.disks(name)]
        records = {path: path.read_bytes() for path in paths if path.exists()}
        for path in records:
            path.unlink()
        self._start_first(self._nodes[:5])
        for name in missing:
            self._lab.kill(name)
        for path, record in records.items():
            path.write_bytes(record)
        self._start(list(self._lab.members()))
        return f"of {' '.join(missing)}"

    def with_late_mounts(self, await_loads: Callable[[], None]) -> str:
        """Disks of the other witnesses come only after the start. The catalog may be reset, too."""
        self._stop(await_loads)
        late = [self._lab.disks(name) for name in self._nodes[2:]]
        disks = [disk for own in late for disk in self._chance.choice([own, own, own[:1]])]
        is_reset = self._chance.random() < 0.5
        if is_reset:
            self._lab.run("reset-catalog")
        with contextlib.ExitStack() as stack:
            for disk in disks:
                stack.enter_context(faults.unmounted(disk))
            self._start_first(list(self._lab.members()))
        self._start(list(self._lab.members()))
        return f"{len(disks)} disks, with the catalog {'reset' if is_reset else 'kept'}"

    def _stop(self, await_loads: Callable[[], None]) -> None:
        for name in [*self._nodes[:2], *self._catalog[:2]]:
            self._lab.kill(name)
        await_loads()
        # Nodes last, so that no controller takes them for lost.
        for name in sorted(self._lab.members(), key=lambda name: role_of(name) == "node"):
            self._lab.kill(name)

    def _start_first(self, names: list[str]) -> None:
        self._start([*names, *self._lab.named("gateway")])
        time.sleep(HOLD_S)

    def _start(self, names: list[str]) -> None:
        for name in self._chance.sample(names, len(names)):
            if not self._lab.pid(name):
                self._lab.start(name)

    def _empty(self, name: str) -> None:
        for disk in self._lab.disks(name):
            empty(disk)

    def _aim(self, name: str) -> faults.Aim:
        return faults.Aim(self._lab, None, name, self._chance, [])


KINDS = {
    "lost_disks": Blackout.with_lost_disks,
    "missing_records": Blackout.with_missing_records,
    "late_mounts": Blackout.with_late_mounts,
}
