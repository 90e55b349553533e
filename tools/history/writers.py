"""Loads, withdrawals and retractions, each repeated until it is acknowledged, and new cuboids."""

import itertools
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history import workload
from history.commands import Commands
from history.record import Attempt, Log, Stall

LOADERS = 2
FIRST_ROWS = 3000
REPEAT_SHARE = 0.1
PARTS_SHARE = 0.15


class Writers:
    """One thread erases, so the checker can tell the order of erasures that lost their answers."""

    def __init__(self, log: Log, commands: Commands, seed: int, pause_s: float) -> None:
        self.running: set[subprocess.Popen[str]] = set()
        self.batches = 0  # Acknowledged so far.
        self._log = log
        self._commands = commands
        self._seed = seed
        self._pause_s = pause_s
        self._numbers = itertools.count()
        self._retractable: list[tuple[str, str]] = []
        self._stopping = threading.Event()
        self._abandoned = False
        self._threads = [threading.Thread(target=self._erase, daemon=True)]
        self._threads.append(threading.Thread(target=self._optimize, daemon=True))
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
            parts = 2 if chance.random() < PARTS_SHARE else 1
            batch = self._load_batch(table, chance.choice([3, 100, 300, 600]), parts, chance)
            self._retractable.append((table, batch))
            self.batches += 1

    def _load_batch(self, table: str, rows: int, parts: int, chance: random.Random) -> str:
        number = next(self._numbers)
        batch = f"b{number}"
        files = [self._log.folder / "batches" / f"{batch}.{part}.csv.gz" for part in range(parts)]
        for path in files:
            workload.write_facts(path, number, rows, chance)

        def feed(*options: object) -> None:
            self._persist("load", table, batch, "--batch", batch, "--skip-withdrawn", *options)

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
                self._persist("retract", table, batch, "--batch", batch)
            else:
                ids = [str(people.pop()) for _ in range(2)]
                self._persist("withdraw", chance.choice(list(workload.TABLES)), " ".join(ids), *ids)

    def _optimize(self) -> None:
        """It changes no answer, so it is not recorded, and it may fail."""
        chance = random.Random(f"optimizer {self._seed}")
        while not self._stopping.wait(chance.uniform(0, 8 * self._pause_s)):
            table = chance.choice(list(workload.TABLES))
            process = self._commands.spawn("optimize", "--table", table, actor="loader")
            self.running.add(process)
            process.communicate()
            self.running.remove(process)

    def _persist(self, kind: str, table: str, subject: str, *options: object) -> None:
        while not self._abandoned:
            attempt = Attempt(kind, table, subject, self._log.now())
            process = self._commands.spawn(kind, "--table", table, *options, actor="loader")
            self.running.add(process)
            output = process.communicate()[0]
            attempt.end = self._log.now()
            attempt.output = f"exit {process.returncode}: {output[-600:]}"
            if process.returncode == 0:
                said = re.findall(r"^epoch (\d+): (.*)", output, re.MULTILINE)[0]
                attempt.epoch, attempt.repeat = int(said[0]), "already" in said[1]
            self._log.write(attempt)
            if process.returncode != 0:
                time.sleep(0.2)
            self.running.remove(process)
            if process.returncode == 0:
                return
