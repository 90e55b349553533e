"""The history checker, with what the last check of 0.4.0 added to it: journal/fault-check.md.

Usage: PYTHONPATH=tools:tests python final_check.py {run,check} RECORD [--seed N] [--nodes N] ...

It adds larger tables, corrections by key, retractions by condition, cuboids of people, new layouts,
an analyst whose rights keep changing, backups that are then restored, and a search of the disks.
"""

import argparse
import asyncio
import contextlib
import functools
import gzip
import hashlib
import json
import os
import random
import re
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness import BIN, Cluster
from history import check, faults, oracle, recorder, workload, writers
from history.clients import Clients
from history.lab import Lab, enter_namespaces
from history.nemesis import Nemesis
from history.record import FORMAT, Header, Log, Record

VISITS = "history_visits"
KEYS = ["visit_year", "drug_class,sex", "compound,visit_year"]
CONSENT = "person IN (SELECT person FROM history_labs WHERE compound = 'c1')"
POLICIES = {
    "region = 'r0'": ["--where", "region=r0"],
    "region IN ('r0', 'r3') AND sex = 'F'": ["--where", "region=r0,r3", "--where", "sex=F"],
    CONSENT: ["--participants-in", "history_labs", "--where", "compound=c1"],
}
FOR_CUBOIDS = [
    "region, sex, count(DISTINCT person) AS a FROM {} WHERE visit_year >= 2023 GROUP BY 1, 2",
    "drug_class, count(DISTINCT person) AS a FROM {} WHERE visit_year >= 2025 GROUP BY 1",
    "compound, visit_year, count(DISTINCT person) AS a, count(*) AS b FROM {} GROUP BY 1, 2",
    "compound, region, sum(cost) AS a FROM {} WHERE sex = 'F' AND visit_year = 2022 GROUP BY 1, 2",
]
LABEL = re.compile(rb"zq[0-9a-f]{12}|s\d{5}-\d")

workload.PEOPLE = 20_000
writers.FIRST_ROWS = 60_000
workload.DIMENSIONS["badge"] = {"badge": "text"}
workload.LEVELS["badge"] = "text"
workload.QUESTIONS += [
    f"SELECT {form.format(table)}" for table in workload.TABLES for form in FOR_CUBOIDS
]
notes = {name: [] for name in ("rights", "built", "layouts", "backups", "restored")}
notes |= {"keys": {}, "hits": {}}
batch_in_hand = threading.local()


def write_facts(path, *arguments, plainly=workload.write_facts):
    """Each participant has a label of their own in each table, for the search of the disks."""
    plainly(path, *arguments)
    header, *lines = gzip.decompress(path.read_bytes()).decode().split("\n")
    owners = (f"{batch_in_hand.table} {line.partition(',')[0]}".encode() for line in lines)
    badges = (f"zq{hashlib.md5(owner).hexdigest()[:12]}" for owner in owners)
    rows = map(",".join, zip(lines, badges, strict=True))
    path.write_bytes(gzip.compress("\n".join([header, *rows]).encode()))


class MoreWriters(writers.Writers):
    analyst_rate = 30

    def start(self):
        self._urls = {one["name"]: one["url"] for one in self._commands.status()["gateways"]}
        cluster = Cluster(self._commands.cluster)
        cluster.run("user add", "ana", "--password-stdin", input="only-for-the-check\n")
        for table in workload.TABLES:
            cluster.run("grant", "--user", "ana", "--table", table)
        notes["rights"].append({"granted": True, "rows": "true", "start": 0, "end": 0})
        jobs = self._change_rights, self._read_as_analyst, self._back_up, self._count_hits
        jobs += self._optimize, self._lay_out
        self._threads += [threading.Thread(target=job, daemon=True) for job in jobs]
        super().start()

    def _load_batch(self, table, rows, parts, chance, replaces=None):
        batch_in_hand.table = table
        return super()._load_batch(table, rows, parts, chance, replaces)

    def _persist(self, kind, table, subject, *options, replaces=None):
        chance = random.Random(f"{subject} {self._seed}")  # Every part and repeat draws the same.
        if kind == "load" and not replaces and chance.random() < 0.25:
            notes["keys"][subject] = chance.choice(KEYS)
            options += ("--replace-by", notes["keys"][subject])
        if kind == "retract" and chance.random() < 0.7:
            # Only this batch has the site, so a repeat finds nothing more.
            site = f"s{int(subject[1:]):05}-0"
            content = (self._log.folder / "batches" / f"{subject}.0.csv.gz").read_bytes()
            if gzip.decompress(content).count(site.encode()) > 12:
                subject, options = site, ("--where", f"site = '{site}'")
        super()._persist(kind, table, subject, *options, replaces=replaces)

    def _run(self, name, *options):
        start = self._log.now()
        status, output = super()._run(name, *options)
        if name == "alter":
            notes["layouts"].append([start, self._log.now(), status])
        if name == "optimize":
            notes["built"] += map(int, re.findall(r"after building (\d+)", output))
        return status, output.replace("no fact matches", "already no fact matches")

    def _lay_out(self):
        """`optimize` waits for repair, but a new layout's mini-cubes are built under any fault."""
        chance = random.Random(f"layouts {self._seed}")
        while not self._stopping.wait(chance.uniform(5, 25)):
            group = chance.sample(["place", "drug", "time", "sex"], chance.choice([2, 3]))
            schema = workload.schema(chance.choice(list(workload.TABLES)))
            path = self._log.folder / "altered.toml"
            path.write_text(f"groups = [{group}]\nfragment_by = {group[:2]}\n{schema}")
            self._run("alter", path)

    def _change_rights(self):
        chance = random.Random(f"rights {self._seed}")
        while not self._stopping.wait(chance.uniform(1, 6)):
            state = notes["rights"][-1] | {"start": self._log.now(), "end": float("inf")}
            if not state["granted"] or chance.random() < 0.25:
                state["granted"] = not state["granted"]
                words = ["grant" if state["granted"] else "revoke", "--table", VISITS]
            else:
                state["rows"] = chance.choice([one for one in POLICIES if one != state["rows"]])
                words = ["policy add", "rows", "--table", VISITS, *POLICIES[state["rows"]]]
            notes["rights"].append(state)
            while not self._abandoned and self._run(*words, "--user", "ana")[0] != 0:
                pass
            state["end"] = self._log.now()

    def _read_as_analyst(self):
        log = Log(self._log.folder / "analyst")
        log.now = self._log.now
        log.write(Header(FORMAT, self._seed, 0, 0, list(self._urls), workload.QUESTIONS))
        login = functools.partial(re.sub, "//.*@", "//ana:only-for-the-check@")
        urls = {name: login(url) for name, url in self._urls.items()}
        clients = Clients(log, urls, -self._seed, [])
        asyncio.run(clients.run(24, self.analyst_rate, lambda: not self._stopping.is_set()))
        log.close()

    def _back_up(self):
        folder = self._log.folder / "backup"
        while not self._stopping.wait(30):
            if self._run("backup", "--to", folder)[0] == 0:
                notes["backups"].append(latest_backup(folder))

    def _count_hits(self):
        """A gateway forgets its counts when it restarts, so these are too few."""
        sql = "SELECT aggregates LIKE '%DISTINCT%', sum(hits) FROM shellcube.cuboids GROUP BY 1"
        last = {}
        while not self._stopping.wait(2):
            for name, url in self._urls.items():
                with (
                    contextlib.suppress(psycopg.Error),
                    psycopg.connect(url, connect_timeout=2, autocommit=True) as session,
                ):
                    for of_people, hits in session.execute(sql):
                        kind, hits = "people" if of_people else "totals", int(hits or 0)
                        gained = max(0, hits - last.get((name, kind), 0))
                        notes["hits"][kind] = notes["hits"].get(kind, 0) + gained
                        last[name, kind] = hits


def latest_backup(folder):
    return max(int(path.name) for path in (folder / "epochs").iterdir() if path.name.isdigit())


def labels_on_disks(lab):
    found = {}
    for disk in (disk for name in lab.members() for disk in lab.disks(name)):
        for path in disk.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    found |= {
                        label.decode(): str(path) for label in LABEL.findall(path.read_bytes())
                    }
    return found


def restore(folder, epoch):
    with Lab(BIN / "shellcube", folder / f"restored-{epoch}", isolated=False) as lab:
        lab.run("restore", "--from", folder / "backup", "--epoch", epoch, "--as-it-was")
        with psycopg.connect(lab.status()["gateways"][0]["url"], autocommit=True) as session:
            answers = [session.execute(sql).fetchall() for sql in workload.QUESTIONS]
    spelt = [[list(map(oracle._spell, row)) for row in rows] for rows in answers]
    notes["restored"].append([epoch, [sorted(rows, key=str) for rows in spelt]])


def run(folder, options):
    assert enter_namespaces(), "It needs root, nftables and iproute2."
    faults.mark_connections()
    os.environ["SHELLCUBE_LEARN_EVERY_S"] = "20"
    workload.write_facts, recorder.Writers = write_facts, MoreWriters
    log = Log(folder)
    try:
        with Lab(BIN / "shellcube", folder / "cluster", True, options.nodes) as lab:

            def disturb(changers):
                notes["span"] = [log.now(), log.now() + options.seconds]
                nemesis = Nemesis(lab, log, options.seed, options.faults)
                nemesis.run(changers, lambda: log.now() < notes["span"][1])
                notes["span"][1] = log.now()

            def rest_and_search(*arguments, rest=recorder._await_rest):
                rest(*arguments)
                notes["with releases"] = labels_on_disks(lab)
                for release in lab.status()["releases"]:
                    lab.run("release drop", release["name"])
                rest(*arguments)
                notes["without releases"] = labels_on_disks(lab)

            recorder._await_rest = rest_and_search
            traffic = recorder.Traffic(options.seed, options.clients, options.rate, 1)
            recorder.record(log, lab, traffic, disturb)
            lab.run("backup", "--to", folder / "backup")
        middle = notes["backups"][len(notes["backups"]) // 2 :][:1]
        for epoch in {*middle, latest_backup(folder / "backup")}:
            restore(folder, epoch)
    finally:
        (folder / "notes.json").write_text(json.dumps(notes))


class MoreOracle(oracle.Oracle):
    def __init__(self, record, timeline):
        super().__init__(record, timeline)
        execute = self._database.execute
        changes = sorted(timeline.made_by.items())

        def remove(epoch, change, condition):
            execute(
                f"UPDATE all_{change.table} fact SET retracted = least(retracted, {epoch}) "
                f"WHERE born < {epoch} AND {condition}"
            )

        for epoch, change in changes:
            if change.kind == "retract":
                remove(epoch, change, f"site = '{change.subject}'")
        for epoch, change in changes:
            if change.kind == "load" and (keys := notes["keys"].get(change.subject)):
                same = [
                    f"fix.{k} IS NOT DISTINCT FROM fact.{k}" for k in ["person", *keys.split(",")]
                ]
                fixes = f"FROM all_{change.table} fix WHERE fix.batch = '{change.subject}'"
                remove(epoch, change, f"EXISTS ({' AND '.join([fixes, *same])})")

    def labels(self, condition):
        selects = [
            f"SELECT unnest([badge, site]) FROM all_{table} WHERE {condition}"
            for table in workload.TABLES
        ]
        return {label for (label,) in self._database.execute(" UNION ".join(selects)).fetchall()}


def check_rights(record, own, timeline, judge):
    """An outcome must fit some rights that may have held between its start and its end."""
    floor, states = check._floors(record), notes["rights"]
    ends = [state["end"] for state in states[1:]] + [float("inf")]

    @functools.cache
    def answer(question, epoch, rows):
        sql = workload.QUESTIONS[question].replace(VISITS, "shown")
        return judge.answer(f", shown AS (FROM {VISITS} WHERE {rows}) {sql}", epoch)

    def verdict(read):
        possible = [
            state
            for state, end in zip(states, ends, strict=True)
            if state["start"] <= read.end and read.start <= end
        ]
        is_narrowed = VISITS in workload.QUESTIONS[read.question]
        shown = {state["rows"] for state in possible if state["granted"] or not is_narrowed}
        if read.error:
            if "42501" not in read.error:
                return "failed"
            return "refused" if len(possible) > 1 or not shown else "WRONGLY REFUSED"
        if read.epoch is None or read.epoch > timeline.last:
            return "WRONG EPOCH"
        if read.epoch != read.pinned[0] if read.pinned else read.epoch < floor(read.start):
            return "WRONG EPOCH"
        rows = own.answers[read.answer].rows
        if not any(rows == answer(read.question, read.epoch, one) for one in shown):
            return "WRONG ROWS"
        return "right, under a policy" if is_narrowed and "true" not in shown else "right"

    with ThreadPoolExecutor(check.THREADS) as pool:
        verdicts = list(pool.map(verdict, own.statements))
    print(f"{len(states) - 1} changes of rights; the analyst's statements: {Counter(verdicts)}")
    return [f"{v}: {s}" for v, s in zip(verdicts, own.statements, strict=True) if "WRONG" in v]


def check_disks(timeline, judge):
    quoted = {change.subject for change in timeline.changes}  # A condition's text is kept.
    live = judge.labels("least(retracted, withdrawn) > 1e9")
    for when, kept in (
        ("with releases", judge.labels("withdrawn > 1e9")),
        ("without releases", live),
    ):
        gone, found = judge.labels("true") - kept - quoted, notes[when]
        print(f"disks {when}: sought {len(gone)} removed labels, and {len(live)} live ones")
        yield from (f"{when}, {label} is in {found[label]}" for label in gone & set(found))
        yield from (f"{when}, the search misses {label}" for label in live - set(found))


def check_restores(timeline, judge):
    """A restore repeats every later withdrawal."""
    print(f"backups of epochs {notes['backups']}; restored {[one[0] for one in notes['restored']]}")
    for epoch, answers in notes["restored"]:
        for sql, rows in zip(workload.QUESTIONS, answers, strict=True):
            if rows != (expected := judge.answer(sql, epoch, timeline.last)):
                yield f"epoch {epoch}: {sql} gave {rows}, not {expected}"
    if not notes["restored"]:
        yield "nothing was restored"


def judge_record(folder):
    notes.update(json.loads((folder / "notes.json").read_text()))
    check.Oracle, check.THREADS = MoreOracle, len(os.sched_getaffinity(0))
    record = Record(folder)
    timeline = oracle.Timeline(record)
    judge, own = MoreOracle(record, timeline), Record(folder / "analyst")
    found = check.check(record) | {
        "rights hold from their acknowledgement": check_rights(record, own, timeline, judge),
        "purged facts are on no disk": list(check_disks(timeline, judge)),
        "a backup can be restored": list(check_restores(timeline, judge)),
        "nothing crashes": Cluster(folder / "cluster").crashes(),
    }
    by_condition = sum(change.subject[0] == "s" for change in timeline.changes)
    print(f"{len(notes['keys'])} loads were corrections, {by_condition} retractions by condition")
    print(f"{len(notes['built'])} runs of optimize built {sum(notes['built'])} cuboids")
    made = sum(status == 0 for *_, status in notes["layouts"])
    met = sum(any(f.start < b and a < f.end for f in record.faults) for a, b, _ in notes["layouts"])
    print(
        f"{len(notes['layouts'])} new layouts were begun: {met} met a fault, and {made} were made"
    )
    print(f"reads of learned cuboids, at least: {notes['hits']}")
    owed = Counter()
    for window in record.windows:
        owed[window.gateway] += round(window.end - window.start)
    print(f"faults for {notes['span'][1] - notes['span'][0]:.0f} s; had to answer for {owed}")
    violations = {promise: lines for promise, lines in found.items() if lines}
    print(check.report(record, violations))
    return bool(violations)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("action", choices=["run", "check"])
    parser.add_argument("folder", type=Path)
    for name, usual in {
        "seed": 1,
        "nodes": 36,
        "seconds": 600,
        "clients": 250,
        "rate": 300,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    parser.add_argument("--faults", nargs="+")
    options = parser.parse_args()
    folder = options.folder.resolve()
    return run(folder, options) if options.action == "run" else judge_record(folder)


if __name__ == "__main__":
    sys.exit(main())
