"""What a run does. Every host is given the same options, and so works out the same plan."""

import argparse
import random
import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

ROWS = ("quiet", "night", "slow-night", "rack")
SLOW_ONE_IN = 20


@dataclass(frozen=True)
class Step:
    """One row of the table, for one build."""

    turn: int
    build: str
    row: str
    nights_before: int

    @property
    def has_night(self) -> bool:
        return self.row.endswith("night")

    @property
    def name(self) -> str:
        return f"{self.turn}-{self.build}-{self.row}"


def _build(text: str) -> tuple[str, Path]:
    name, _, folder = text.rpartition("=")
    return name or "this", Path(folder).resolve()


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "--build",
        type=_build,
        action="append",
        required=True,
        metavar="[NAME=]BIN",
        help="a folder of programs. Repeat it, oldest first, for builds that take turns."
        " The last one's generator and driver serve all",
    )
    add("--facts", type=int, required=True, help="in the first batch. A night has a tenth")
    add("--nights", type=int, default=0, help="that are loaded before the first row")
    add("--seed", type=int, default=1)
    add("--mix", default="day")
    add("--clients", type=int, default=250)
    add("--rows", nargs="+", choices=ROWS, default=ROWS)
    add("--turns", type=int, default=1)
    add("--checked", type=int, default=40, help="statements that are compared with DuckDB")
    add("--warm-up", type=float, default=30, help="seconds before each row")
    add("--seconds", type=float, default=60, help="of a row, or after its night's commit")
    add("--pause-after", type=float, default=20, help="seconds into a night")
    add("--optimize", type=float, default=120, help="seconds that it may take, or 0 for none")
    add("--repair", type=float, default=300, help="seconds to wait for three copies again")
    add("--patience", type=float, default=1800, help="seconds that any other step may take")


def members_of(cluster: Path) -> list[dict[str, Any]]:
    return list(tomllib.loads((cluster / "cluster.toml").read_text())["member"])


def workers_hosts(cluster: Path) -> dict[str, str]:
    """By the names of the nodes, and of a load's parts."""
    nodes = [one for one in members_of(cluster) if one["role"] == "node"]
    hosts = {f"node-{one['id']}": one["host"] for one in nodes}
    parts = enumerate(dict.fromkeys(hosts.values()), 1)
    return hosts | {f"part-{part}": host for part, host in parts}


class Plan:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.builds: dict[str, Path] = dict(options.build)
        self.tools = options.build[-1][1]
        self.members = members_of(options.cluster)
        self.hosts = list(dict.fromkeys(member["host"] for member in self.members))
        self.node_hosts = self.hosts_of("node")

    def hosts_of(self, role: str) -> list[str]:
        return list(dict.fromkeys(one["host"] for one in self.members if one["role"] == role))

    def names_on(self, host: str, role: str | None = None) -> list[str]:
        own = (member for member in self.members if member["host"] == host)
        return [f"{one['role']}-{one['id']}" for one in own if role in (None, one["role"])]

    @property
    def table(self) -> list[object]:
        return ["--rows", self.options.facts, "--seed", self.options.seed]

    def recipe(self, statement_seed: int) -> list[object]:
        statements = ["--mix", self.options.mix, "--statement-seed", statement_seed]
        return [*self.table, "--nights", self.options.nights, *statements]

    @cached_property
    def turns(self) -> list[list[Step]]:
        """Each list is one build's turn. Builds have a cluster each, and meet the same nights."""
        turns = []
        nights = dict.fromkeys(self.builds, self.options.nights)
        for turn in range(1, self.options.turns + 1):
            for build in self.builds:
                steps = []
                for row in self.options.rows:
                    steps.append(Step(turn, build, row, nights[build]))
                    nights[build] += steps[-1].has_night
                turns.append(steps)
        return turns

    @property
    def last_night(self) -> int:
        last = self.turns[-1][-1]
        return last.nights_before + last.has_night

    def _draw(self, step: Step) -> random.Random:
        return random.Random(f"{self.options.seed} {step.turn} {step.row}")

    def paused_host(self, step: Step) -> str:
        """Never the first, whose part of a load leads the others."""
        return self._draw(step).choice(self.node_hosts[1:])

    def slow_hosts(self, step: Step) -> list[str]:
        count = -(-len(self.node_hosts) // SLOW_ONE_IN) if step.row == "slow-night" else 0
        return self._draw(step).sample(self.node_hosts, count)

    def lost_hosts(self, step: Step) -> list[str]:
        """One rack's nodes."""
        racks = {one["host"]: one.get("rack") for one in self.members if one["role"] == "node"}
        if None in racks.values():
            raise ValueError("the row 'rack' needs a rack for every node")
        lost = racks[self._draw(step).choice(self.node_hosts)]
        return [host for host, rack in racks.items() if rack == lost]
