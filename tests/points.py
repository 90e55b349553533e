"""Holds, fails or kills the real code at its named points. See src/base/test_point.h.

    with point("commit.before_catalog") as committing:
        load = cluster.spawn("load", ...)
        held = committing.reached(load.pid)
        ...
        held.go()    # or held.fail("58030"), or held.kill()

A point is watched in every process that this one has started, directly or not, until the block
ends. All that are still held there then go on.
"""

import atexit
import contextlib
import os
import queue
import shutil
import signal
import socket
import struct
import tempfile
import threading
from functools import cache
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent / "src"
FOLDER = Path(tempfile.mkdtemp(prefix="shellcube-points-"))
FOLDER.chmod(0o755)  # PostgreSQL may run under another account.
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
os.environ["SHELLCUBE_TEST_POINTS"] = str(FOLDER)
os.environ["SHELLCUBE_POSTGRES_SHELLCUBE_TEST_POINTS"] = str(FOLDER)


class Held:
    """A thread that waits at a point."""

    def __init__(self, connection):
        self._connection = connection
        peer = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("3i"))
        self.pid = struct.unpack("3i", peer)[0]

    def go(self):
        self._connection.close()

    def fail(self, sqlstate="58030"):
        """Only a FailPoint can fail. A HoldPoint goes on."""
        with contextlib.suppress(BrokenPipeError):
            self._connection.sendall(sqlstate.encode())
        self.go()

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)
        with contextlib.suppress(ConnectionResetError):
            self._connection.recv(1)
        self.go()


class Point:
    def __init__(self, name):
        self.name = name
        self.all = []  # Every thread that has reached it, and that `when` chose.
        self._new = queue.SimpleQueue()
        self._is_holding = True

    def hold_no_more(self):
        """Those that are held stay so, and later ones pass."""
        self._is_holding = False

    def reached(self, pid=None, timeout=60):
        """The next thread to arrive, of that process if one is given. Those of others go on."""
        while True:
            try:
                held = self._new.get(timeout=timeout)
            except queue.Empty:
                raise AssertionError(f"nothing reached {self.name} in {timeout} s") from None
            if pid in (None, held.pid):
                return held
            held.go()


def command_of(pid):
    """Its words, for a `when`."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    return []


@cache
def source_text():
    return "".join(file.read_text() for file in SOURCE.rglob("*.cc"))


@contextlib.contextmanager
def point(name, when=lambda pid: True, then=None):
    """Holds each thread that reaches the point, in a process that `when` chooses. With `then`, such
    as Held.fail, that is done to each at once."""
    assert f'Point("{name}")' in source_text(), f"the source has no point named {name}"
    watched = Point(name)

    def admit():
        with contextlib.suppress(OSError):  # The listener has been shut down.
            while True:
                held = Held(listener.accept()[0])
                if not watched._is_holding or not when(held.pid):
                    held.go()
                    continue
                watched.all.append(held)
                if then:
                    then(held)
                watched._new.put(held)

    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(FOLDER / name))
        (FOLDER / name).chmod(0o777)
        listener.listen(socket.SOMAXCONN)
        (admitter := threading.Thread(target=admit)).start()
        try:
            yield watched
        finally:
            (FOLDER / name).unlink()
            listener.shutdown(socket.SHUT_RDWR)
            admitter.join()
            for held in watched.all:
                held.go()
