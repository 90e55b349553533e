"""Changes of facts and releases, each repeated until it is acknowledged, and new cuboids."""

import itertools
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history import workload
from history.commands import Commands
from history.record import Attempt, Log, Release, Stall

LOADERS = 2
FIRST_ROWS = 3000
REPEAT_SHARE = 0.1
PARTS_SHARE = 0.15
RELEASES_KEPT = 3


class Writers:
    """One thread erases, so the checker can tell the order of erasures that lost their answers."""

    def __init__(self, log: Log, commands: Commands, seed: int, pause_s: float) -> None:
        self.running: set[subprocess.Popen[str]] = set()
        self.batches = 0  # Acknowledged so far.
        self.releases: list[str] = []  # Acknowledged, and not yet being dropped.
        self._log = log
        self._commands = commands
        self._seed = seed
        self._pause_s = pause_s
        self._numbers = itertools.count()
        self._retractable: list[tuple[str, str]] = []
        self._stopping = threading.Event()
        self._abandoned = False
        jobs = self._erase, self._optimize, self._name_releases
        self._threads = [threading.Thread(target=job, daemon=True) for job in jobs]
        for number in range(LOADERS):
            self._threads.append(threading.Thread(target=self._load, args=[number], daemon=True))

    def start(self) -> None:
        """Returns once every table has facts."""
        for table in workload.TABLES:
            self._load_batch(table, FIRST_ROWS, 1, random.Random(f"{table} {self._seed}"))
        for thread in self._threads:
            thread.start()

    def finish(self, patience_s: float) -> None:
        self._stopping.set()
        deadline = time.monotonic() + patience_s
        for thread in self._threads:
            thread.join(deadline - time.monotonic())
        for process in list(self.running):
            self._log.write(Stall(self._log.now(), f"never acknowledged: {process.args!r}"))
        self.abandon()

    def abandon(self) -> None:
        self._stopping.set()
        self._abandoned = True
        while any(thread.is_alive() for thread in self._threads):
            for process in list(self.running):
                process.kill()
            time.sleep(0.05)

    def _load(self, number: int) -> None:
        chance = random.Random(f"loader {number} {self._seed}")
        while not self._stopping.wait(chance.uniform(0, 2 * self._pause_s)):
            table = chance.choice(list(workload.TABLES))
            self._add_batch(table, chance)
            self.batches += 1

    def _add_batch(self, table: str, chance: random.Random, replaces: str | None = None) -> None:
        parts = 2 if chance.random() < PARTS_SHARE else 1
        rows = chance.choice([3, 100, 300, 600])
        self._retractable.append((table, self._load_batch(table, rows, parts, chance, replaces)))

    def _load_batch(
        self, table: str, rows: int, parts: int, chance: random.Random, replaces: str | None = None
    ) -> str:
        number = next(self._numbers)
        batch = f"b{number}"
        files = [self._log.folder / "batches" / f"{batch}.{part}.csv.gz" for part in range(parts)]
        for path in files:
            workload.write_facts(path, number, rows, chance)

        def feed(*options: object) -> None:
            options += ("--batch", batch, "--skip-withdrawn")
            options += ("--replace", replaces) if replaces else ()
            self._persist("load", table, batch, *options, replaces=replaces)

        if parts == 1:
            feed(*files)
        else:
            with ThreadPoolExecutor(parts) as pool:
                list(pool.map(lambda i: feed("--part", f"{i + 1}/{parts}", files[i]), range(parts)))
        if chance.random() < REPEAT_SHARE:
            feed(*reversed(files))
        return batch

    def _erase(self) -> None:
        chance = random.Random(f"eraser {self._seed}")
        people = chance.sample(range(workload.PEOPLE), workload.PEOPLE // 2)
        while people and not self._stopping.wait(chance.uniform(0, 6 * self._pause_s)):
            if self._retractable and chance.random() < 0.6:
                table, batch = self._retractable.pop(chance.randrange(len(self._retractable)))
                if chance.random() < 0.5:
                    self._add_batch(table, chance, replaces=batch)
                else:
                    self._persist("retract", table, batch, "--batch", batch)
            else:
                ids = [str(people.pop()) for _ in range(2)]
                table = chance.choice(list(workload.TABLES))
                self._persist("withdraw", table, " ".join(ids), "--only", "--allow-unknown", *ids)

    def _optimize(self) -> None:
        """It changes no answer, so it is not recorded, and it may fail."""
        chance = random.Random(f"optimizer {self._seed}")
        while not self._stopping.wait(chance.uniform(0, 8 * self._pause_s)):
            self._run("optimize", "--table", chance.choice(list(workload.TABLES)))

    def _name_releases(self) -> None:
        chance = random.Random(f"releases {self._seed}")
        for number in itertools.count():
            name, start = f"r{number}", self._log.now()
            # A repeat tells the epoch of an earlier run, even as it fails because that is old.
            if named := self._until(r" (?:is|already names) epoch (\d+)", "release create", name):
                self._log.write(Release(name, int(named[1]), start, self._log.now()))
                self.releases.append(name)
            if len(self.releases) > RELEASES_KEPT:
                dropped = self.releases.pop(chance.randrange(RELEASES_KEPT))
                self._until("dropped release|there is no release", "release drop", dropped)
            if self._stopping.wait(chance.uniform(0, 12 * self._pause_s)):
                return

    def _until(self, pattern: str, *words: str) -> re.Match[str] | None:
        while not self._abandoned:
            if said := re.search(pattern, self._run(*words)[1]):
                return said
        return None

    def _run(self, name: str, *options: object) -> tuple[int, str]:
        process = self._commands.spawn(name, *options, actor="loader")
        self.running.add(process)
        output = process.communicate()[0]
        if process.returncode != 0:
            time.sleep(0.2)  # It counts as running meanwhile, so `finish` doesn't miss it.
        self.running.remove(process)
        return process.returncode, output

    def _persist(
        self, kind: str, table: str, subject: str, *options: object, replaces: str | None = None
    ) -> None:
        while not self._abandoned:
            attempt = Attempt(kind, table, subject, self._log.now(), replaces=replaces)
            status, output = self._run(kind, "--table", table, *options)
            attempt.end = self._log.now()
            attempt.output = f"exit {status}: {output[-600:]}"
            if status == 0:
                said = re.findall(r"^epoch (\d+): (.*)", output, re.MULTILINE)[0]
                attempt.epoch, attempt.repeat = int(said[0]), "already" in said[1]
            self._log.write(attempt)
            if status == 0:
                return
