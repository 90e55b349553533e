"""The faults. Each is a context that yields a description, or None if it found no victim."""

import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path

from history.lab import GROUPS, Lab, empty, group_of, role_of
from history.writers import Writers

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
LOADER_PORTS = range(7390, 7400)
CLOCK_JUMPS_S = [-86400, -600, -30, 30, 600, 86400]
Outcome = Iterator[str | None]
_table_numbers = itertools.count()


@dataclass
class Aim:
    lab: Lab
    writers: Writers | None  # None on a machine with no loader.
    target: str  # A member's name, or "loader".
    chance: random.Random
    flipped: list[tuple[Path, bytes]]  # Damage that the cluster may not have noticed yet.
    missed: bool = False  # It turned out to have had no effect, so it is not counted.

    @property
    def old_copy(self) -> Path:
        return self.lab.cluster / "data" / "old" / self.target


def _signal_a_loader(aim: Aim, number: int) -> subprocess.Popen[str] | None:
    """Catches a load, withdrawal or retraction at a random step."""
    assert aim.writers
    for _ in range(30):
        time.sleep(aim.chance.uniform(0, 0.1))
        if running := [one for one in list(aim.writers.running) if one.returncode is None]:
            (process := aim.chance.choice(running)).send_signal(number)
            return process
    return None


@contextmanager
def _stopped(aim: Aim) -> Iterator[None]:
    aim.lab.kill(aim.target)
    try:
        yield
    finally:
        aim.lab.start(aim.target)


@contextmanager
def kill(aim: Aim) -> Outcome:
    if aim.target == "loader":
        yield "" if _signal_a_loader(aim, signal.SIGKILL) else None
        return
    with _stopped(aim):
        yield ""


@contextmanager
def pause(aim: Aim) -> Outcome:
    if aim.target != "loader":
        aim.lab.signal(aim.target, signal.SIGSTOP)
        yield ""
        aim.lab.signal(aim.target, signal.SIGCONT)
    elif process := _signal_a_loader(aim, signal.SIGSTOP):
        yield ""
        process.send_signal(signal.SIGCONT)
    else:
        yield None


@contextmanager
def _cut(
    aim: Aim, *barriers: tuple[list[str], list[str], str], spares_raft: bool = False
) -> Iterator[None]:
    """A barrier (callers, called, way) drops packets on the connections that callers open: those
    that they send if `way` is "original", and those sent back if it is "reply". SQL clients pass.
    So, with `spares_raft`, do the connections that catalog members already have to each other.
    """
    members = aim.lab.members()
    peers = {entry["peer_port"] for entry in members.values() if "peer_port" in entry}
    rules = [f"ct state established tcp dport {peers} accept"] if spares_raft else []
    for callers, called, way in barriers:
        entries = [members[name] for name in called if name in members]
        ports = {entry[key] for entry in entries for key in ("port", "peer_port") if key in entry}
        ports |= set(LOADER_PORTS if "loader" in called else [])
        side = "dport" if way == "original" else "sport"
        groups = set(map(group_of, callers))
        rules.append(f"ct mark {groups} ct direction {way} tcp {side} {ports} counter drop")
    table = f"cut{next(_table_numbers)}"
    _add_rules(table, "input", *rules)
    yield
    aim.missed = not re.search("packets [1-9]", _nft(f"list table inet {table}"))
    _nft(f"delete table inet {table}")


def mark_connections() -> None:
    """Labels each connection with the group of the process that opened it.

    Call it before any member starts: an older connection may be taken to run the other way.
    """
    marks = ", ".join(f"{group} : {group}" for group in GROUPS)
    _add_rules("marks", "output", f"ct direction original ct mark set meta skgid map {{{marks}}}")


def _add_rules(table: str, hook: str, *rules: str) -> None:
    chain = "; ".join([f"type filter hook {hook} priority 0", *rules])
    _nft(f"table inet {table} {{ chain rules {{ {chain}; }}; }}")


def _nft(script: str) -> str:
    return subprocess.check_output(["nft", script], text=True)


@contextmanager
def split(aim: Aim, spares_raft: bool = False) -> Outcome:
    """Cuts the cluster in two. The target lists one side."""
    left = aim.target.split()
    right = [name for name in [*aim.lab.members(), "loader"] if name not in left]
    with _cut(aim, (left, right, "original"), (right, left, "original"), spares_raft=spares_raft):
        yield ""


def partial_split(aim: Aim) -> AbstractContextManager[str | None]:
    """Raft goes on, so both sides can commit, but only the side of etcd's leader renews leases."""
    return split(aim, spares_raft=True)


def _some_others(aim: Aim) -> list[str]:
    others = [name for name in [*aim.lab.members(), "loader"] if name != aim.target]
    role = role_of(aim.chance.choice(others))
    of_one_role = [name for name in others if role_of(name) == role]
    return aim.chance.choice([others, of_one_role, aim.chance.sample(others, len(others) // 2)])


@contextmanager
def partition(aim: Aim) -> Outcome:
    own, others = [aim.target], _some_others(aim)
    ways = ("original", "reply")
    with _cut(aim, *[(a, b, way) for a, b in [(own, others), (others, own)] for way in ways]):
        yield f"from {' '.join(others)}"


@contextmanager
def one_way_partition(aim: Aim) -> Outcome:
    own, others = [aim.target], _some_others(aim)
    shapes = {
        "unheard by": [(own, others, "original"), (others, own, "reply")],
        "deaf to": [(others, own, "original"), (own, others, "reply")],
        "cannot call": [(own, others, "original")],
        "cannot be called by": [(others, own, "original")],
    }
    shape = aim.chance.choice(list(shapes))
    with _cut(aim, *shapes[shape]):
        yield f"{shape} {' '.join(others)}"


@contextmanager
def _tampering(aim: Aim, calls: str, how: str) -> Outcome:
    if not (pid := aim.lab.pid(aim.target)):
        yield None
        return
    options = ["-f", "-o", os.devnull, f"--trace={calls}", f"--inject={calls}:{how}"]
    with subprocess.Popen(
        ["strace", *options, "-p", str(pid)], stderr=subprocess.DEVNULL
    ) as tracer:
        try:
            time.sleep(0.2)
            yield how if tracer.poll() is None else None
        finally:
            tracer.kill()  # The kernel then lets the member go.


def slow_disk(aim: Aim) -> AbstractContextManager[str | None]:
    delay_ms = aim.chance.choice([50, 300, 2000])
    return _tampering(aim, "fsync,fdatasync,pread64,pwrite64", f"delay_enter={delay_ms}ms")


def failing_disk(aim: Aim) -> AbstractContextManager[str | None]:
    return _tampering(aim, "fsync,fdatasync", f"error=EIO:when=1+{aim.chance.randint(1, 3)}")


def _some_disks(aim: Aim) -> list[Path]:
    disks = aim.lab.disks(aim.target)
    return aim.chance.choice([disks, disks[:1], disks[-1:]])


@contextmanager
def filled(folder: Path) -> Iterator[None]:
    """Meanwhile, the whole file system that holds the folder is full."""
    ballast = folder / "ballast"
    try:
        with contextlib.suppress(OSError), ballast.open("wb", buffering=0) as file:
            space = os.statvfs(ballast)
            with contextlib.suppress(OSError):  # It only saves the time of writing.
                os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize - 2**24)
            file.seek(0, os.SEEK_END)
            while file.write(bytes(2**16)):
                pass
        yield
    finally:
        ballast.unlink(missing_ok=True)


@contextmanager
def unmounted(disk: Path) -> Iterator[None]:
    """Requires: its member is stopped. A file stands in for a disk that is only a folder."""
    aside = disk.with_name(f"{disk.name}-aside")
    if is_mount := disk.is_mount():
        aside.mkdir()
        subprocess.run(["mount", "--move", disk, aside], check=True)
    else:
        disk.rename(aside)
        disk.touch()
    try:
        yield
    finally:
        if is_mount:
            subprocess.run(["mount", "--move", aside, disk], check=True)
            aside.rmdir()
        else:
            disk.unlink()
            aside.rename(disk)


@contextmanager
def full_disk(aim: Aim) -> Outcome:
    disks = [disk for disk in _some_disks(aim) if disk.is_mount()]
    with contextlib.ExitStack() as stack:
        for disk in disks:
            stack.enter_context(filled(disk))
        yield f"{len(disks)} disks" if disks else None


@contextmanager
def flipped_bytes(aim: Aim) -> Outcome:
    """A running node is told by the kernel that a file is being written. A stopped one is not."""
    stopped = aim.chance.random() < 0.5
    with _stopped(aim) if stopped else contextlib.nullcontext():
        disks = _some_disks(aim)
        files = [path for disk in disks for path in disk.glob("files-v1/*") if not path.suffix]
        chosen = aim.chance.sample(sorted(files), (len(files) + 1) // 2)
        for path in [*chosen, *(disk / "witness" for disk in disks if stopped)]:
            with contextlib.suppress(FileNotFoundError, ValueError), path.open("r+b") as file:
                content = bytearray(file.read())
                content[aim.chance.randrange(len(content))] ^= 1 << aim.chance.randrange(8)
                file.seek(0)
                file.write(content)
                aim.flipped.append((path, bytes(content)))
    yield f"{len(chosen)} files, {'stopped' if stopped else 'running'}" if chosen else None


@contextmanager
def wiped_disk(aim: Aim) -> Outcome:
    if role_of(aim.target) == "node" and aim.chance.random() < 0.3:
        aim.lab.signal(aim.target, signal.SIGSTOP)
        with contextlib.suppress(OSError):
            empty(aim.chance.choice(aim.lab.disks(aim.target)))
        aim.lab.signal(aim.target, signal.SIGCONT)
        yield "running"
        return
    with _stopped(aim):
        time.sleep(0.2)
        for disk in _some_disks(aim):
            # A gateway's PostgreSQL outlives it by a moment, and may still make and delete files.
            while any(disk.iterdir()):
                with contextlib.suppress(OSError):
                    empty(disk)
        yield "stopped"


def copy_disks(aim: Aim) -> None:
    """Keeps what put_back will restore."""
    shutil.rmtree(aim.old_copy, ignore_errors=True)
    aim.old_copy.mkdir(parents=True)
    aim.lab.signal(aim.target, signal.SIGSTOP)
    time.sleep(0.02)
    copy = ["cp", "-a", "--sparse=always", *map(str, aim.lab.disks(aim.target)), str(aim.old_copy)]
    subprocess.run(copy, stderr=subprocess.DEVNULL)
    aim.lab.signal(aim.target, signal.SIGCONT)


def put_back(aim: Aim, disks: list[Path] | None = None) -> None:
    """Gives a stopped member what copy_disks kept, on these disks or on all."""
    for disk in disks or aim.lab.disks(aim.target):
        empty(disk)
        subprocess.run(["cp", "-a", f"{aim.old_copy / disk.name}/.", disk], check=True)


@contextmanager
def old_disk(aim: Aim) -> Outcome:
    if not aim.old_copy.exists():
        yield None
        return
    with _stopped(aim):
        time.sleep(0.2)
        put_back(aim, _some_disks(aim))
        yield f"{time.time() - aim.old_copy.stat().st_mtime:.0f} s old"


@contextmanager
def clock_jump(aim: Aim) -> Outcome:
    """Restarts the member under libfaketime, and then steps its calendar clock."""
    offset = aim.lab.cluster / "run" / f"{aim.target}.clock"
    offset.write_text("+0\n")
    aim.lab.environments[aim.target] = {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(offset),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }

    def restart() -> None:
        if aim.target != "loader":
            aim.lab.kill(aim.target)
            aim.lab.start(aim.target)

    restart()
    time.sleep(0.5)
    jump = f"{aim.chance.choice(CLOCK_JUMPS_S):+}"
    (staged := offset.with_suffix(".next")).write_text(f"{jump}\n")
    staged.rename(offset)
    time.sleep(1)
    yield f"{jump} s"
    del aim.lab.environments[aim.target]
    offset.write_text("+0\n")
    restart()


Injector = Callable[[Aim], AbstractContextManager[str | None]]


@dataclass
class Kind:
    inject: Injector
    roles: list[str]
    weight: int = 1
    destroys: bool = False


def kinds(lab: Lab) -> dict[str, Kind]:
    """Those that can be injected on this machine."""
    with_disks = ["node", "catalog", "gateway"]
    everyone = [*with_disks, "controller", "loader"]
    found = [
        Kind(kill, everyone, 3),
        Kind(pause, everyone, 3),
        Kind(flipped_bytes, ["node"], destroys=True),
        Kind(wiped_disk, with_disks, destroys=True),
        Kind(old_disk, ["node", "catalog"], destroys=True),
    ]
    if lab.isolated:
        found += [Kind(partition, everyone, 2), Kind(one_way_partition, everyone, 2)]
        found.append(Kind(full_disk, with_disks))
    if os.geteuid() == 0 and shutil.which("strace"):
        found += [Kind(slow_disk, ["node", "catalog"]), Kind(failing_disk, ["node", "catalog"])]
    if FAKETIME:  # It can't reach etcd, which is linked statically.
        found.append(Kind(clock_jump, ["node", "gateway", "controller", "loader"]))
    return {kind.inject.__name__: kind for kind in found}
