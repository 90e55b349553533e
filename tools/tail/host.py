"""What each of the cluster's hosts does. conductor.py meets it at the same places."""

import signal
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

from bench.dataset import batch_ends
from tail import answers, machine, members
from tail.meeting import Guest
from tail.plan import Plan, Step
from tail.site import Site


class Host:
    def __init__(self, plan: Plan, name: str, guest: Guest) -> None:
        self.plan = plan
        self.name = name
        self.guest = guest
        self.nodes = plan.names_on(name, "node")
        self.files: list[list[Path]] = []  # By night, with the first batch as night 0.
        self.loader: subprocess.Popen[bytes] | None = None  # The latest.

    def run(self) -> None:
        options = self.plan.options
        # All facts are made first, since a generator and a node that loads don't fit together.
        self.guest.meet("generated", self.generate() if self.nodes else None)
        sites = {
            build: Site(programs, options.cluster, options.data / build, options.out / build)
            for build, programs in self.plan.builds.items()
        }
        for steps in self.plan.turns:
            site = sites[steps[0].build]
            try:
                site.start(self.plan.names_on(self.name))
                self.guest.meet("started")
                if steps[0].turn == 1:
                    self.fill(site)
                for step in steps:
                    self.take_part(site, step)
                self.guest.meet("turn over")
                site.check()
            finally:
                site.stop()
            self.guest.meet("stopped")

    @property
    def part(self) -> str:
        return f"{self.plan.node_hosts.index(self.name) + 1}/{len(self.plan.node_hosts)}"

    def generate(self) -> answers.Partials:
        plan = self.plan
        for night in range(plan.last_night + 1):
            words = [plan.tools / "shellcube-generate", *plan.table, "--night", night]
            words += ["--out", plan.options.data / "facts", "--part", self.part, "--by-participant"]
            listed = subprocess.check_output(list(map(str, words)), text=True)
            self.files.append(list(map(Path, listed.splitlines())))
        tables = {
            nights: self.files_of(range(nights + 1))
            for nights in range(plan.options.nights, plan.last_night + 1)
        }
        return answers.answer_part(answers.sample_of(plan), tables)

    def files_of(self, nights: range) -> list[Path]:
        return [file for night in nights for file in self.files[night]]

    def load(self, site: Site, nights: range, stack: ExitStack) -> subprocess.Popen[bytes] | None:
        if not self.nodes:
            return None
        batch = ["--table=visits", f"--batch=to-night-{nights[-1]}", "--part", self.part]
        loader = stack.enter_context(site.spawn("load", "load", *batch, *self.files_of(nights)))
        stack.callback(loader.kill)
        self.loader = loader
        return loader

    def fill(self, site: Site) -> None:
        first = 0
        for last in batch_ends(self.plan.options.nights):
            self.guest.meet("ready to fill")
            with ExitStack() as stack:
                if loader := self.load(site, range(first, last + 1), stack):
                    site.finish("load", loader)
            self.guest.meet("filled")
            first = last + 1

    def sample(self, site: Site) -> machine.Sample:
        """Of its first node or gateway."""
        for one in self.plan.members:
            if one["host"] == self.name and one["role"] in ("node", "gateway"):
                pid = site.running[f"{one['role']}-{one['id']}"].pid
                address = one.get("listen_host", self.name).replace("0.0.0.0", "127.0.0.1")
                own = members.metrics(address, one["metrics_port"]) | members.threads(pid)
                return own | self.sample_loader()
        return {}

    def sample_loader(self) -> machine.Sample:
        if not self.loader or self.loader.returncode is not None:
            return {}
        spent = members.threads(self.loader.pid)
        return {f"loader_{name}": spent[name] for name in ("process_s", "resident_bytes")}

    def take_part(self, site: Site, step: Step) -> None:
        with ExitStack() as stack:
            self.guest.meet(f"{step.name} warms up")
            if self.name in self.plan.slow_hosts(step):
                stack.enter_context(machine.slowed())
            self.guest.meet(f"{step.name} begins")
            with machine.sampling(lambda: self.sample(site)) as samples:
                if step.has_night:
                    self.have_night(site, step, stack)
                is_lost = step.row == "rack" and self.name in self.plan.lost_hosts(step)
                if is_lost:
                    site.signal(self.nodes, signal.SIGSTOP)  # Silent, and closing no connection.
                self.guest.meet(f"{step.name} ends")
        self.guest.meet(f"{step.name} is sampled", samples)
        if is_lost:
            site.kill(self.nodes)
            site.start(self.nodes)
        site.check()

    def have_night(self, site: Site, step: Step, stack: ExitStack) -> None:
        night = step.nights_before + 1
        paused = self.nodes[:1] if self.name == self.plan.paused_host(step) else []
        if loader := self.load(site, range(night, night + 1), stack):
            with suppress(subprocess.TimeoutExpired):
                loader.wait(self.plan.options.pause_after)
            site.signal(paused, signal.SIGSTOP)
            site.finish("load", loader)
        self.guest.meet(f"{step.name} has committed")
        self.guest.meet(f"{step.name} resumes")
        site.signal(paused, signal.SIGCONT)
