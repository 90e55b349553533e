"""A real local cluster, driven through the `shellcube` program as a user drives it."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import weakref
from pathlib import Path

import psycopg

ROOT = Path(__file__).resolve().parent.parent
BIN = Path(os.environ.get("SHELLCUBE_BIN", ROOT / "build" / "bin"))
# `make earlier` installs these releases. The variables may name any other PREFIX of each.
EARLIER = Path(os.environ.get("SHELLCUBE_EARLIER", ROOT / "build-earlier" / "0.2.0"))
LAST = Path(os.environ.get("SHELLCUBE_LAST", ROOT / "build-earlier" / "0.3.0"))
RELEASED = Path(os.environ.get("SHELLCUBE_RELEASED", ROOT / "build-earlier" / "0.3.1"))
LATEST = Path(os.environ.get("SHELLCUBE_LATEST", ROOT / "build-earlier" / "0.4.0"))
PREVIOUS = Path(os.environ.get("SHELLCUBE_PREVIOUS", ROOT / "build-earlier" / "0.4.1"))
PORTS_PER_LOCK = 16
SPARE_PORTS = range(61000, 65536)  # Above those that `up` and Linux hand out.
ROLES = ("nodes", "gateways", "catalog", "controllers")
BUG = re.compile(
    r"^.*(?:check failed: |runtime error: |\*\*\* SIG|terminated by signal (?:4|6|7|8|11):).*",
    re.MULTILINE,
)


def wait_until(condition, timeout=60, what=None):
    """Returns the first true value of condition(), or fails the test."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what or condition}"
        time.sleep(0.1)
    return value


def generate(folder, rows, *options):
    """Writes folder/schema.toml and full-width facts for `visits`, and returns the facts' files."""
    command = [BIN / "shellcube-generate", "--out", folder, "--rows", rows, *options]
    printed = subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True)
    return [Path(line) for line in printed.stdout.splitlines() if not line.endswith(".toml")]


def free_port():
    """Nobody else is given it while this process lives, whether or not anything listens on it."""
    for port in SPARE_PORTS:
        with socket.socket(socket.AF_UNIX) as lock, contextlib.suppress(OSError):
            lock.bind(f"\0shellcube-spare-port-{port}")
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port))
            lock.detach()
            return port
    raise AssertionError("no spare port is free")


@contextlib.contextmanager
def serving(port, *command, **options):
    """Runs another maker's server, from when it listens on the loopback port."""

    def listens():
        assert server.poll() is None, f"{command[0]} stopped"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(list(map(str, command)), **options) as server:
        try:
            wait_until(listens)
            yield server
        finally:
            server.kill()


def site_certificate(folder):
    """Makes server.crt and server.key for the loopback address. It is its own authority."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=site"
    names = "-addext subjectAltName=IP:127.0.0.1 -out server.crt -keyout server.key"
    subprocess.run(f"{command} {names}".split(), cwd=folder, check=True, capture_output=True)
    return folder / "server.crt", folder / "server.key"


def watch(*pids):
    """Gives a function that says whether these have all ended. Call it while they run: on a busy
    machine, their ids are used again in seconds."""

    def start_of(pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[19]

    starts = {pid: start_of(pid) for pid in pids}
    return lambda: all(threads_are_all(pid, "ZX") or start_of(pid) != starts[pid] for pid in pids)


def threads_are_all(pid, states):
    try:
        threads = [task / "stat" for task in Path(f"/proc/{pid}/task").iterdir()]
        return all(stat.read_text().rpartition(") ")[2][0] in states for stat in threads)
    except (FileNotFoundError, ProcessLookupError):
        return not Path(f"/proc/{pid}").exists()


def pause(*pids):
    """A process's other threads go on until one has had its turn and taken the signal."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    deadline = time.monotonic() + 5  # One that is held up on purpose may never take it.
    while time.monotonic() < deadline and not all(threads_are_all(p, "TtDZX") for p in pids):
        time.sleep(0.001)


def children_of(pid):
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{entry}/stat").read_bytes().rpartition(b") ")[2].split()
            if fields[1:2] == [b"%d" % pid]:
                yield int(entry)


class Cluster:
    """Members are named node-0, gateway-0, catalog-0, controller-0 and so on."""

    def __init__(self, folder, program=BIN / "shellcube"):
        self.folder = Path(folder)
        self.program = program
        self._members = {}
        self._backed_up_by = {}  # The test that last backed up to each place.
        self._locks = contextlib.ExitStack()
        self.release_ports = weakref.finalize(self, self._locks.close)

    def hold_ports(self):
        """Keeps another test's `up` from taking the ports of members that are stopped.

        These are the locks of Reserve in new_cluster.cc, which every release honours.
        """
        with contextlib.suppress(OSError):
            ports = re.findall(rb"port = (\d+)", (self.folder / "cluster.toml").read_bytes())
            for block in {int(port) // PORTS_PER_LOCK for port in ports}:
                lock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
                with lock, contextlib.suppress(OSError):  # It may be held already.
                    lock.bind((b"\0shellcube-ports-%d" % block).ljust(108, b"\0"))
                    self._locks.enter_context(lock.dup())

    def command(self, name, *arguments):
        """The command line of, say, ("node drain", "node-3")."""
        words = [self.program, *name.split(), "--cluster", self.folder, *arguments]
        return list(map(str, words))

    def _follow_backups(self, name, arguments):
        """A test's backups go when it ends, and would then fail a later test's withdrawals."""
        test = os.environ.get("PYTEST_CURRENT_TEST", "").rpartition(" ")[0]
        if name == "backup" and "--to" in arguments and "--forget" not in arguments:
            self._backed_up_by[arguments[arguments.index("--to") + 1]] = test
        if name == "withdraw" or "--bar-withdrawn" in arguments:
            for place, maker in list(self._backed_up_by.items()):
                if maker != test and not Path(place).exists():
                    self._backed_up_by.pop(place, None)
                    self.run("backup", "--forget", "--to", place, check=False)

    def run(self, name, *arguments, check=True, timeout=300, **options):
        """Runs a command to its end, and returns the CompletedProcess with its output as text."""
        self._follow_backups(name, arguments)
        done = subprocess.run(
            self.command(name, *arguments),
            capture_output=True,
            text=True,
            timeout=timeout,
            **options,
        )
        self.hold_ports()
        assert not check or done.returncode == 0, f"{done.args}:\n{done.stdout}{done.stderr}"
        return done

    def refusal(self, name, *arguments, **options):
        """Runs a command that must fail, and returns its message."""
        done = self.run(name, *arguments, check=False, **options)
        assert done.returncode > 0, f"{done.args} gave {done.returncode}:\n{done.stdout}"
        return done.stderr

    def spawn(self, name, *arguments):
        """Starts a command in the background, and returns its Popen."""
        self._follow_backups(name, arguments)
        command = self.command(name, *arguments)
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def up(self, *options):
        """Starts whichever members are not running."""
        self.run("up", *options)
        self.status()

    def down(self):
        self.run("down")

    def start(self, *names):
        """Starts only these members, and waits for them to serve."""
        self.run("start", "--name", *names)
        self.status()

    def status(self):
        report = json.loads(self.run("status", "--json").stdout)
        self._members = {member["name"]: member for role in ROLES for member in report[role]}
        return report

    def wait_until_healthy(self, timeout=120):
        """Waits until every member is up and everything has three copies."""
        try:
            wait_until(lambda: self.status()["healthy"], timeout)
        except AssertionError:
            raise AssertionError(f"not healthy: {self.status()['problems']}") from None

    def create(self, schema):
        """Declares a table from a file's Path, or from TOML text."""
        if isinstance(schema, str):
            path = self.folder / "schema.toml"
            path.write_text(schema)
            schema = path
        self.run("create", schema)

    def load(self, table, batch, *files):
        """Loads a batch, and returns its epoch."""
        printed = self.run("load", "--table", table, "--batch", batch, *files).stdout
        return int(printed.lower().partition("epoch")[2].split()[0].strip(".,:"))

    def url(self, gateway=0):
        return self._members[f"gateway-{gateway}"]["url"]

    def connect(self, gateway=0, **options):
        """A psycopg connection as the administrator, in autocommit mode unless told otherwise."""
        return psycopg.connect(self.url(gateway), **{"autocommit": True, **options})

    def query(self, sql, parameters=None, gateway=0):
        """All the rows of one statement, on a new connection."""
        with self.connect(gateway) as connection:
            return connection.execute(sql, parameters).fetchall()

    def member(self, name):
        """Its entry in the last status."""
        return self._members[name]

    def pid(self, name):
        pid = self.member(name)["pid"]
        assert pid, f"{name} is not running"
        return pid

    def kill(self, *names):
        """Kills them at once, as in a crash, and waits until they are gone."""
        pids = [self.pid(name) for name in names]
        # A gateway's PostgreSQL takes a moment to follow it, and removes files as it goes.
        gateways = [self.pid(name) for name in names if name.startswith("gateway")]
        have_ended = watch(*pids, *(child for pid in gateways for child in children_of(pid)))
        for name, pid in zip(names, pids, strict=True):
            os.kill(pid, signal.SIGKILL)
            self.member(name)["pid"] = None
        wait_until(have_ended)

    def pause(self, *names):
        pause(*map(self.pid, names))

    def resume(self, *names):
        for name in names:
            os.kill(self.pid(name), signal.SIGCONT)

    @contextlib.contextmanager
    def starved(self, name):
        """Meanwhile it runs for about a fiftieth of the time."""
        pid, is_over = self.pid(name), threading.Event()

        def starve():
            while not is_over.wait(0.004):
                os.kill(pid, signal.SIGSTOP)
                is_over.wait(0.2)
                os.kill(pid, signal.SIGCONT)

        (starver := threading.Thread(target=starve)).start()
        try:
            yield
        finally:
            is_over.set()
            starver.join()

    def restart(self, *names):
        self.kill(*names)
        self.start(*names)

    def paths(self, name):
        """A node's disks, or another member's folder."""
        member = self.member(name)
        return [Path(place["path"]) for place in member.get("disks", [member])]

    def wipe(self, *names):
        for name in names:
            for path in self.paths(name):
                shutil.rmtree(path)

    def log(self, name):
        return (self.folder / "logs" / f"{name}.log").read_text(errors="replace")

    def crashes(self):
        """What is logged around each death by a bug, which other replicas or a retry would hide."""
        patterns = "[ng]*.log", "controller*.log", "gateway*/postgres-*.json"
        files = [file for pattern in patterns for file in self.folder.glob(f"logs/{pattern}")]
        logs = (file.read_text(errors="replace") for file in files if file.is_file())
        return [
            log[max(bug.start() - 500, 0) : bug.end() + 5000]
            for log in logs
            if (bug := BUG.search(log))
        ]
