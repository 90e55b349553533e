"""The clients' machine, which also paces the run. host.py meets it at the same places."""

import json
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from dataclasses import asdict
from typing import Any

from bench.dataset import batch_ends
from bench.system import UPKEEP
from tail import answers, report
from tail.clients import Clients, figures
from tail.meeting import Meeting
from tail.plan import Plan, Step
from tail.site import Site

CHECKING_CLIENTS = 2  # Of the plan's. They repeat the statements whose answers are known.
PAUSED_SHARE = 0.25  # Of the time after a commit.


def say(news: str) -> None:
    print(time.strftime("%T"), news, file=sys.stderr, flush=True)


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


class Conductor:
    def __init__(self, plan: Plan, meeting: Meeting) -> None:
        self.plan = plan
        self.options = options = plan.options
        self.meeting = meeting
        self.sites = {
            build: Site(programs, options.cluster, options.data / build, options.out / build)
            for build, programs in plan.builds.items()
        }
        self.nights_at: dict[str, dict[int, int]] = {
            build: {} for build in plan.builds
        }  # By epoch.
        parts = [part for part in meeting.meet("generated").values() if part is not None]
        nights = range(options.nights, plan.last_night + 1)
        self.sample, self.expected = answers.merge(answers.sample_of(plan), parts, nights)
        (options.out / "checked.json").write_text(json.dumps(self.sample))
        say(
            f"the facts are made, and DuckDB has answered {len(self.sample['sessions'])} statements"
        )

    def run(self) -> list[report.Result]:
        results = []
        for steps in self.plan.turns:
            site = self.sites[steps[0].build]
            self.meeting.meet("started")
            site.command("wait", "--wait", int(self.options.patience))
            if steps[0].turn == 1:
                self.fill(steps[0].build)
            for step in steps:
                results.append(self.measure(step))
                (self.options.out / "results.json").write_text(json.dumps(results))
                say("\n".join(["", *report.speeds(results[-1:])]))
            self.meeting.meet("turn over")
            self.meeting.meet("stopped")
        return results

    def settle(self, site: Site, upkeep: tuple[str, ...] = UPKEEP) -> dict[str, Any]:
        deadline = time.time() + self.options.patience
        while not (status := site.status())["healthy"] or any(map(status.get, upkeep)):
            if time.time() > deadline:
                raise TimeoutError(f"the cluster did not settle: {status['problems']}")
            time.sleep(1)
        return status

    def fill(self, build: str) -> None:
        site = self.sites[build]
        words = [self.plan.tools / "shellcube-generate", *self.plan.table]
        words += ["--part", f"1/{self.options.facts}", "--out", self.options.data / "schema"]
        subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)
        site.command("create", self.options.data / "schema" / "schema.toml")
        for _ in batch_ends(self.options.nights):
            self.settle(site)
            began = time.time()
            self.meeting.meet("ready to fill")
            self.meeting.meet("filled")
            say(f"{build} loaded a batch in {time.time() - began:.0f} s")
        status = self.settle(site)
        self.nights_at[build][status["epoch"]] = self.options.nights
        if self.options.optimize:
            with ExitStack() as stack:
                self.drive(stack, status, f"learning-{build}", 1).await_start()
                time.sleep(self.options.warm_up)
            with site.spawn("optimize", "optimize", "--table=visits") as optimize:
                with suppress(subprocess.TimeoutExpired):
                    optimize.wait(self.options.optimize)
                say(f"{build} {'was stopped' if optimize.poll() is None else 'ended'} optimizing")
                optimize.terminate()

    def clients(
        self, stack: ExitStack, status: dict[str, Any], name: str, count: int, *arguments: object
    ) -> Clients:
        urls = [gateway["url"] for gateway in status["gateways"]]
        clients = Clients(self.plan.tools, urls, count, self.options.out / name, *arguments)
        stack.callback(clients.stop)
        return clients

    def drive(self, stack: ExitStack, status: dict[str, Any], name: str, seed: int) -> Clients:
        count = self.options.clients - CHECKING_CLIENTS
        return self.clients(stack, status, name, count, *self.plan.recipe(seed), "--answers=0")

    def measure(self, step: Step) -> report.Result:
        site, nights_at = self.sites[step.build], self.nights_at[step.build]
        status = self.settle(site, ("under_replicated", "misplaced_shards"))
        result: report.Result = asdict(step)
        with ExitStack() as stack:
            self.meeting.meet(f"{step.name} warms up")
            seed = 100 * step.turn + self.options.rows.index(step.row)
            mix = self.drive(stack, status, step.name, seed)
            known = ["--epochs", "--workload", self.options.out / "checked.json"]
            checking = self.clients(stack, status, f"{step.name}-checked", CHECKING_CLIENTS, *known)
            mix.await_start()
            time.sleep(self.options.warm_up)
            self.meeting.meet(f"{step.name} begins")
            start = time.time()
            end = start + self.options.seconds
            if step.has_night:
                self.meeting.meet(f"{step.name} has committed")
                result["commit"] = time.time()
                end = result["commit"] + self.options.seconds
                sleep_until(result["commit"] + PAUSED_SHARE * self.options.seconds)
                self.meeting.meet(f"{step.name} resumes")
            if step.row == "rack":
                result["three_copies_s"] = self.await_repair(site, step, start)
            sleep_until(end)
            unanswered = mix.await_statements(end) + checking.await_statements(end)
            self.meeting.meet(f"{step.name} ends")
        samples = self.meeting.meet(f"{step.name} is sampled")
        nights_at.setdefault(site.status()["epoch"], step.nights_before + step.has_night)
        result["checked"], result["wrong"] = answers.judge(
            self.sample, self.expected, nights_at, checking.log(), checking.out / "answers.jsonl"
        )
        result["samples"] = {
            role: {host: samples[host] for host in self.plan.hosts_of(role)}
            for role in ("node", "gateway")
        }
        log = mix.log() + checking.log()
        return result | {"start": start, "end": end} | figures(log, start, end, unanswered)

    def await_repair(self, site: Site, step: Step, start: float) -> float | None:
        lost = {name for host in self.plan.lost_hosts(step) for name in self.plan.names_on(host)}
        has_lacked = False
        while time.time() < start + self.options.repair:
            status = site.status()
            down = {node["name"] for node in status["nodes"] if node["state"] == "down"}
            if has_lacked and not status["under_replicated"] and lost & down:
                return time.time() - start
            has_lacked |= status["under_replicated"] > 0
            time.sleep(2)
        return None
