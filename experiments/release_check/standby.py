"""A standby that is refreshed from backups taken under faults, and is read meanwhile."""

import asyncio
import functools
import itertools
import random
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from typing import Any

import psycopg
from final_check import VISITS, MoreWriters, batch_in_hand, notes

from history import oracle, recorder, workload
from history.lab import Lab
from history.record import FORMAT, Header, Log, Record
from history.savers import TEAM, summary_of

UNPAUSED_S = 0.5

notes |= {"taken": [], "refreshes": [], "promoted": {}}


class StandbyWriters(MoreWriters):
    standby: Lab
    analyst_rate = 4

    def start(self) -> None:
        jobs = self._follow, self._read_standby, self._hurt_standby
        self._threads += [threading.Thread(target=job, daemon=True) for job in jobs]
        super().start()

    def _lay_out(self) -> None:
        """A new layout holds up its table's loads, so a run with no pauses has none."""
        if self._pause_s >= UNPAUSED_S:
            super()._lay_out()

    def _run(self, name: str, *options: object) -> tuple[int, str]:
        if self._pause_s < UNPAUSED_S and name in ("optimize", "release create"):
            self._stopping.wait(5)
        return super()._run(name, *options)

    def _back_up(self) -> None:
        while not self._stopping.wait(random.uniform(1, 12)):
            status, output = self._run("backup", "--to", self._log.folder / "backup")
            if status == 0:
                epoch = int(re.findall(r"backed up epoch (\d+)", output)[-1])
                notes["backups"].append(epoch)
                notes["taken"].append([self._log.now(), epoch])

    def _follow(self) -> None:
        while not self._stopping.wait(random.uniform(0, 6)):
            if notes["taken"]:
                refresh(self.standby, self._log, kill_after_s=random.uniform(0, 4) ** 2)

    def _hurt_standby(self) -> None:
        while not self._stopping.wait(random.uniform(10, 40)):
            name = random.choice([*self.standby.named("node"), *self.standby.named("gateway")])
            self.standby.kill(name)
            time.sleep(1)
            self.standby.start(name)

    def _read_standby(self) -> None:
        log = Log(self._log.folder / "second-site")
        log.now = self._log.now
        urls = {one["name"]: one["url"] for one in self.standby.status()["gateways"]}
        log.write(Header(FORMAT, self._seed, 0, 0, list(urls), workload.QUESTIONS))
        while not any("epoch" in one for one in notes["refreshes"]) and not self._stopping.wait(1):
            pass
        clients = recorder.Clients(log, urls, self._seed + 1, [])
        asyncio.run(clients.run(4, 3, lambda: not self._stopping.is_set()))
        log.close()


def refresh(standby: Lab, log: Log, kill_after_s: float) -> None:
    event: dict[str, Any] = {"start": log.now()}
    words = "restore", "--from", log.folder / "backup", "--refresh"
    try:
        said = standby.run(*words, timeout_s=kill_after_s)
        [epochs] = re.findall(r"epoch (\d+) of the backup; the cluster is at epoch (\d+)", said)
        event["backup"], event["epoch"] = map(int, epochs)
    except subprocess.SubprocessError as failure:
        event["error"] = str(failure).partition("): ")[2].partition("(no end")[0] or "killed"
    notes["refreshes"].append(event | {"end": log.now()})


def take_over(source: Lab, standby: Lab, log: Log, tables: list[str]) -> None:
    """After a last backup, the promoted standby must have all that its source has."""

    def ask(lab: Lab, statements: list[str]) -> list[Any]:
        with psycopg.connect(lab.status()["gateways"][0]["url"], autocommit=True) as session:
            answers = [session.execute(sql).fetchall() for sql in statements]
        return [sorted(([*map(oracle._spell, row)] for row in rows), key=str) for rows in answers]

    source.run("backup", "--to", log.folder / "backup")
    refresh(standby, log, kill_after_s=180)
    saved = [summary_of(f"{TEAM}.{table}") for table in tables]
    saved += [f"TABLE {TEAM}.{table}" for table in ("accounts", "moves", "marks")]
    found = notes["promoted"]
    batch_in_hand.table = VISITS
    workload.write_facts(later := log.folder / "later.csv.gz", 0, 10, random.Random(0))
    load = ["--table", VISITS, "--batch", "later", "--skip-withdrawn", later]
    found["refusal"] = standby.spawn("load", *load).communicate()[0]
    standby.run("promote")
    found |= {"answers": ask(standby, workload.QUESTIONS), "source": ask(source, saved)}
    found["saved"] = ask(standby, saved)
    found["load"] = standby.spawn("load", *load).communicate()[0]


def check_standby(own: Record, timeline: oracle.Timeline, judge: oracle.Oracle) -> Iterator[str]:
    """An answer is that of a backup, less the withdrawals up to some point, and never goes back."""
    done = [one for one in notes["refreshes"] if "epoch" in one]
    withdrawals = {at: c for at, c in timeline.made_by.items() if c.kind == "withdraw"}
    told = {  # One that warns may not have reached the folder.
        at: min(one.end for one in change.acknowledgements)
        for at, change in withdrawals.items()
        if not any("warning" in one.output for one in change.acknowledgements)
    }
    answer = functools.cache(judge.answer)
    for one in done:
        if one["backup"] < (least := max(e for end, e in notes["taken"] if end < one["start"])):
            yield f"a refresh at {one['start']} s took backup {one['backup']}, and not {least}"

    reads = sorted((read for read in own.statements if not read.error), key=lambda read: read.end)
    for read in reads:
        what = f"question {read.question} on the standby, {read.start:.3f} to {read.end:.3f} s,"
        began = read.pinned[1] if read.pinned else read.start
        before = [one for one in done if one["end"] < began][-1]
        after = next((one for one in done if one["end"] > read.end), done[-1])
        earlier = itertools.takewhile(lambda other, began=began: other.end < began, reads)
        if (read.epoch or 0) < max([before["epoch"], *(other.epoch or 0 for other in earlier)]):
            yield f"{what} went back to epoch {read.epoch}"
        least = max([0, *(at for at, end in told.items() if end < before["start"])])
        later = [at for at, c in sorted(withdrawals.items()) if at > least and c.start < read.end]
        states = [
            (epoch, max(epoch, now))
            for epoch in [after["backup"], *range(before["backup"], after["backup"])]
            for now in [least, *later]
        ]
        question, rows = workload.QUESTIONS[read.question], own.answers[read.answer or 0].rows
        if not any(rows == answer(question, *state) for state in states):
            yield f"{what} gave {rows}, not {answer(question, *states[0])}"

    found = notes["promoted"]
    if not found:
        yield "the standby was never promoted"
        return
    for sql, rows in zip(workload.QUESTIONS, found["answers"], strict=True):
        if rows != answer(sql, timeline.last):
            yield f"once promoted, {sql} gave {rows}"
    if found["saved"] != found["source"]:
        yield "once promoted, the team's tables differ from the source's"
    if "standby" not in found["refusal"] or "loaded batch" not in found["load"]:
        yield f"loads before and after the promotion said {found['refusal']} and {found['load']}"
