"""Holds up a running process at its system calls, with strace."""

import contextlib
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness import wait_until
from needs import needs

needs_strace = needs(shutil.which("strace"), "strace")


@contextlib.contextmanager
def held_up(pid, calls, paths=(), delay="600s"):
    """Delays those calls, on those paths if any are given. Gives a function that reads the trace,
    which shows a call as soon as it is held up."""
    with tempfile.NamedTemporaryFile() as trace:
        options = ["-fy", "-o", trace.name, f"--trace={calls}", *(f"-P{path}" for path in paths)]
        command = ["strace", *options, f"--inject={calls}:delay_enter={delay}", "-p", str(pid)]
        with (
            tempfile.NamedTemporaryFile() as said,
            subprocess.Popen(command, stderr=said) as tracer,
        ):
            try:
                wait_until(lambda: "attached" in Path(said.name).read_text())
                yield Path(trace.name).read_text
            finally:
                tracer.kill()


@contextlib.contextmanager
def stalled_at_start(command, calls="clone,clone3", traced="clone"):
    """By default it has yet to start a thread, so none of its time limits runs. Gives the process,
    and a function that lets it go on and gives what it then says."""
    pipe = subprocess.PIPE
    command = "sh", "-c", 'read go; exec "$@"', "-", *command
    with (
        subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process,
        contextlib.ExitStack() as holding,
    ):
        try:
            trace = holding.enter_context(held_up(process.pid, calls))
            print(file=process.stdin, flush=True)
            wait_until(lambda: traced in trace())
            time.sleep(1.1)  # Commands that begin within a second may go in either order.

            def finish():
                holding.close()
                return process.communicate(timeout=60)[1]

            yield process, finish
        finally:
            process.kill()


@contextlib.contextmanager
def backup_under_way(cluster, folder):
    """It has pinned its version and copied nothing. Afterwards it must succeed.
    Requires: the folder has an earlier backup, so that nothing is synced before the pin."""
    command = ["sh", "-c", 'read go; exec "$@"', "-", *cluster.command("backup", "--to", folder)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as backup:
        try:
            with held_up(backup.pid, "fsync", [folder, *folder.iterdir()]) as trace:
                print(file=backup.stdin, flush=True)
                wait_until(lambda: "sync(" in trace())
                yield backup
            said = backup.communicate(timeout=120)
            assert backup.returncode == 0, said
        finally:
            backup.kill()
