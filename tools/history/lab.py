"""A local cluster that faults can be aimed at.

Under root it has a network and mounts of its own. Each member then runs under its own group id,
by which nftables tells whose packets are whose, and keeps its data on small tmpfs disks.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

from history.commands import Commands

NODES = 6  # One can be drained, and there are still five witnesses.
GATEWAYS = 3
DISK_MIB = {"node": 128, "catalog": 512, "gateway": 256}
_FIRST_GROUP = {"loader": 61000, "catalog": 61100, "controller": 61200, "gateway": 61300}
_FIRST_NODE_GROUP = 61400
GROUPS = range(61000, 62000)
_INSIDE = "SHELLCUBE_HISTORY_ISOLATED"
_FLOCK = struct.Struct("hhqqi4x")


def enter_namespaces() -> bool:
    """Starts this program again in new namespaces if it can. Returns whether it is in them."""
    if os.environ.pop(_INSIDE, None):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return True
    unshare = ["unshare", "--net", "--mount"]
    if not all(map(shutil.which, ["unshare", "ip", "nft"])):
        return False
    if subprocess.run([*unshare, "true"], capture_output=True).returncode != 0:
        return False
    os.execvpe(
        unshare[0], [*unshare, sys.executable, *sys.orig_argv[1:]], os.environ | {_INSIDE: "1"}
    )


def role_of(name: str) -> str:
    return name.partition("-")[0]


def group_of(actor: str) -> int:
    role, _, number = actor.partition("-")
    return _FIRST_GROUP.get(role, _FIRST_NODE_GROUP) + int(number or 0)


def empty(folder: Path) -> None:
    for path in list(folder.iterdir()):
        shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()


class Lab(Commands):
    def __init__(self, program: Path, cluster: Path, isolated: bool, nodes: int = NODES) -> None:
        super().__init__(program, cluster)
        self.isolated = isolated
        self.nodes = nodes
        self.environments: dict[str, dict[str, str]] = {}  # Added to an actor's, as it starts.
        self._mounts: list[Path] = []

    def __enter__(self) -> "Lab":
        try:
            self.run("up", "--nodes", self.nodes, "--gateways", GATEWAYS, "--threads", 2)
            if self.isolated:
                self.run("down")
                for name in self.members():
                    self._mount_disks(name)
                    self.start(name)
                self.run("wait")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        """Keeps the logs."""
        self.run("down")
        for mount in self._mounts:
            subprocess.run(["umount", "--lazy", mount], check=True)
        shutil.rmtree(self.cluster / "data", ignore_errors=True)

    def options_for(self, actor: str) -> dict[str, Any]:
        group = group_of(actor) if self.isolated and actor else None
        return {"group": group, "env": os.environ | self.environments.get(actor, {})}

    def settings(self) -> dict[str, Any]:
        return tomllib.loads((self.cluster / "cluster.toml").read_text())

    def members(self) -> dict[str, dict[str, Any]]:
        return {f"{entry['role']}-{entry['id']}": entry for entry in self.settings()["member"]}

    def named(self, role: str) -> list[str]:
        return [name for name in self.members() if role_of(name) == role]

    def disks(self, name: str) -> list[Path]:
        return [self.cluster / disk for disk in self.members()[name].get("disks", [f"data/{name}"])]

    def pid(self, name: str) -> int | None:
        with (self.cluster / "run" / f"{name}.lock").open() as lock:
            asked = _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
            kind, *_, pid = _FLOCK.unpack(fcntl.fcntl(lock, fcntl.F_GETLK, asked))
        return None if kind == fcntl.F_UNLCK else int(pid)

    def signal(self, name: str, number: int) -> None:
        if pid := self.pid(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, name: str) -> None:
        while self.pid(name):
            self.signal(name, signal.SIGKILL)
            time.sleep(0.01)

    def start(self, name: str) -> None:
        """Returns once it runs, or has had two seconds to, without waiting for it to serve."""
        self.run("start", "--name", name, "--wait", 0, actor=name)
        deadline = time.monotonic() + 2
        while not self.pid(name) and time.monotonic() < deadline:
            time.sleep(0.01)

    def _mount_disks(self, name: str) -> None:
        if (size := DISK_MIB.get(role_of(name))) is None:
            return
        for disk in self.disks(name):
            before = disk.rename(disk.with_name(f"{disk.name}-before"))
            disk.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={size}m", "disk", disk], check=True
            )
            self._mounts.append(disk)
            subprocess.run(["cp", "-a", f"{before}/.", disk], check=True)
            shutil.rmtree(before)
