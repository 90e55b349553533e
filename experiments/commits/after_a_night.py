"""What a statement costs the nodes before and after a night's commit. Needs root.

    after_a_night.py prepare BIN FOLDER [GENERATOR'S OPTIONS]
    after_a_night.py run FOLDER MIX NAME=BIN... -- STEP...

`prepare` loads three one-thread nodes with 3.75 million facts each, and builds learned cuboids.
`run` starts a copy of that cluster for each name, in a network namespace of its own. All serve the
same statements at the same time, so a busy machine treats them alike. A step is one of:

    N             so many rounds of new statements
    night:A,B     those copies load the night, while no statement runs
    busy:A,B      they load it beside statements, and the next step begins with the last commit
    early:A,B     their loads give cuboids the batch, as if the cluster were busy
    hold:A,B      their controllers pause, so cuboids lag and nothing is compacted
    resume:A,B
    set:A,B:X=Y   a setting for their later statements
    wait          for commands in FOLDER/steps, which is a pipe
"""

import ctypes
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TABLE = ["--rows", 11_250_000, "--seed", 11]
STATEMENTS = int(os.environ.get("STATEMENTS", "500"))  # In a round.
CLIENTS = 24
CLONE_NEWNET = 0x40000000


def call(*words, **options):
    return subprocess.run(
        list(map(str, words)), check=True, text=True, stdout=subprocess.PIPE, **options
    ).stdout


class Copy:
    def __init__(self, programs, folder):
        self.programs, self.folder = Path(programs).resolve(), folder
        self.settings = {}
        self.thread = ThreadPoolExecutor(1)
        self.thread.submit(self.enter_namespace).result()

    def enter_namespace(self):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        call("ip", "link", "set", "lo", "up")

    def command(self, name, *arguments):
        words = [self.programs / "shellcube", name, "--cluster", self.folder, *arguments]
        return call(*words, env=os.environ | {"SHELLCUBE_TEST_POINTS": str(self.folder)})

    def seem_busy(self):
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(str(self.folder / "load.lets_cuboids_lag"))
        listener.listen()
        threading.Thread(target=lambda: listener.accept()[0].sendall(b"58030"), daemon=True).start()

    def load_beside_statements(self, facts, recipe):
        began = time.time()
        words = [self.programs / "shellcube-drive", "--url", self.status["gateways"][0]["url"]]
        words += ["--clients", CLIENTS, "--duration", 3600, *recipe]
        with subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL) as clients:
            try:
                self.load(facts)
            finally:
                clients.kill()
        print(f"  {self.folder.name} was acknowledged in {time.time() - began:.0f} s", flush=True)

    def start(self, *arguments):
        self.command("up", *arguments)
        self.status = json.loads(self.command("status", "--json"))

    def load(self, facts):
        files = sorted(facts.glob("*.parquet"))
        self.command("load", "--table", "visits", "--batch", facts.name, *files)

    def signal_controllers(self, which):
        for controller in self.status["controllers"]:
            os.kill(controller["pid"], which)

    def sample(self):
        sums = Counter()
        for node in self.status["nodes"]:
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
            sums["cpu"] += (int(fields[11]) + int(fields[12])) / 100
            text = urllib.request.urlopen(f"http://{node['metrics']}/metrics").read().decode()
            for name, value in re.findall(r"^shellcube_(\w+)\S* (\S+)$", text, re.M):
                sums[name] += float(value)
        return sums

    def drive(self, *arguments):
        options = " ".join(f"-c {name}={value}" for name, value in self.settings.items())
        url = self.status["gateways"][0]["url"]
        words = [self.programs / "shellcube-drive", "--url", url, "--clients", CLIENTS]
        call(*words, *arguments, env=os.environ | {"PGOPTIONS": options})

    def serve(self, workload):
        before = self.sample()
        self.drive("--workload", workload, "--once", "--duration", 600, "--answers", 0)
        after = self.sample()
        spent = {name: after[name] - before[name] for name in after}
        lagging = json.loads(self.command("status", "--json"))["cuboids_behind"]
        return spent, after, lagging


def prepare(programs, folder, *options):
    table = [*TABLE, *options]
    folder.mkdir(parents=True)
    (folder / "table").write_text(json.dumps(table))
    for name, more in ("facts", []), ("night", ["--night", 1]):
        call(Path(programs) / "shellcube-generate", *table, *more, "--out", folder / name)
    copy = Copy(programs, folder / "cluster")

    def fill():
        copy.start("--nodes", 3, "--threads", 1, "--memory-mib", 2048, "--disks", 1)
        try:
            copy.command("create", folder / "facts" / "schema.toml")
            copy.load(folder / "facts")
            shutil.rmtree(folder / "facts")
            copy.drive(*table, "--mix", "hard", "--statement-seed", 1, "--duration", 60)
            began = time.time()
            print(copy.command("optimize", "--table", "visits"), f"{time.time() - began:.0f} s")
        finally:
            copy.command("down")

    copy.thread.submit(fill).result()


def link_or_copy(source, target):
    if not os.path.isfile(source):
        return
    with open(source, "rb") as file:
        is_immutable = file.read(7) in (b"SCRUN00", b"SC-CUBE")
    if is_immutable:
        os.link(source, target)
    elif os.path.getsize(source) > 10 << 20:
        call("cp", "--preserve", "--sparse=always", source, target)
    else:
        shutil.copy2(source, target)
    stat = os.stat(source)
    os.chown(target, stat.st_uid, stat.st_gid)


def steps_of(words, folder):
    for word in words:
        while word == "wait":
            for step in (folder / "steps").read_text().split():
                if step == "end":
                    return
                yield step
        yield word


def run(folder, mix, *words):
    end = words.index("--")
    copies = {}
    for name, programs in (word.split("=") for word in words[:end]):
        shutil.copytree(folder / "cluster", folder / name, True, copy_function=link_or_copy)
        for source, _, _ in os.walk(folder / "cluster"):
            stat = os.stat(source)
            os.chown(source.replace("/cluster", f"/{name}", 1), stat.st_uid, stat.st_gid)
        copies[name] = Copy(programs, folder / name)
    if not (folder / "steps").exists():
        os.mkfifo(folder / "steps")

    def on(names, act):
        return [done.result() for done in [copies[n].thread.submit(act, copies[n]) for n in names]]

    table = json.loads((folder / "table").read_text())
    seed = 100
    try:
        on(copies, Copy.start)
        for step in steps_of(words[end + 1 :], folder):
            verb, names, setting = [*step.split(":"), "", ""][:3]
            print(time.strftime("%X"), step, flush=True)
            names = names.split(",")
            if verb == "night":
                on(names, lambda copy: copy.load(folder / "night"))
            elif verb == "busy":
                recipe = [*table, "--mix", mix, "--statement-seed", 99]
                on(names, lambda copy, r=recipe: copy.load_beside_statements(folder / "night", r))
            elif verb == "early":
                on(names, Copy.seem_busy)
            elif verb in ("hold", "resume"):
                for name in names:
                    copies[name].signal_controllers(
                        signal.SIGSTOP if verb == "hold" else signal.SIGCONT
                    )
            elif verb == "set":
                for name in names:
                    copies[name].settings.update([setting.split("=")])
            totals = Counter()
            for _ in range(int(verb) if verb.isdigit() else 0):
                seed += 1
                recipe = [
                    *table,
                    "--mix",
                    mix,
                    "--statement-seed",
                    seed,
                    "--statements",
                    STATEMENTS,
                ]
                workload = folder / "workload.json"
                workload.write_text(call(Path(programs) / "shellcube-workload", *recipe))
                rounds = on(copies, lambda copy, file=workload: copy.serve(file))
                report(dict(zip(copies, rounds, strict=True)))
                totals.update({n: one[0]["cpu"] for n, one in zip(copies, rounds, strict=True)})
            first = totals[next(iter(copies))]
            if first:
                print(
                    "  in all:",
                    *(f"{n} {cpu / first:.3f}" for n, cpu in totals.items()),
                    flush=True,
                )
    finally:
        for name, copy in copies.items():
            if hasattr(copy, "status"):
                copy.signal_controllers(signal.SIGCONT)
            on([name], lambda copy: copy.command("down"))
            shutil.rmtree(copy.folder)


def report(rounds):
    first = next(iter(rounds.values()))[0]
    for name, (spent, now, lagging) in rounds.items():
        print(
            f"  {name:8} CPU {spent['cpu']:5.2f} s x{spent['cpu'] / first['cpu']:.2f}",
            *(
                f" {what} x{spent[key] / first[key]:.2f}"
                for what in ("scanned", "selected")
                for key in [f"slice_rows_{what}_total"]
            ),
            f" slices {spent['node_slice_scans_total']:5.0f}"
            f" set hits {spent.get('participant_set_hits_total', 0):4.0f}"
            f" MB: sets {now['participant_set_bytes'] / 3e6:4.0f}"
            f" cache {now['cache_bytes'] / 3e6:4.0f}",
            f" lagging {lagging}",
            flush=True,
        )


if sys.argv[1] == "prepare":
    prepare(sys.argv[2], Path(sys.argv[3]).resolve(), *sys.argv[4:])
else:
    run(Path(sys.argv[2]).resolve(), *sys.argv[3:])
