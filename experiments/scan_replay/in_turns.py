"""Has builds of node_replay take turns on one core, and compares their time and their answers.

usage: in_turns.py WARM_UP TIMED "node_replay OPTIONS RUN..." "other_build OPTIONS RUN..." ...
"""

import os
import subprocess
import sys
from collections import Counter, defaultdict

TURN = 40  # Cuboids. A shared machine's speed drifts within seconds.
# Its host also takes milliseconds at random, so the quickest of several counts. But a build may
# learn from the statements that it repeats.
PASSES = int(os.environ.get("PASSES", "1"))


def start(command: str) -> subprocess.Popen[str]:
    pipe = subprocess.PIPE
    return subprocess.Popen(f"exec env {command}", shell=True, stdin=pipe, stdout=pipe, text=True)


def ask(replay: subprocess.Popen[str], first: int) -> None:
    print(first, first + TURN, file=replay.stdin, flush=True)


def hear(replay: subprocess.Popen[str]) -> list[list[str]]:
    assert replay.stdout
    return [replay.stdout.readline().split() for _ in range(TURN)]


def class_of(line: list[str]) -> str:
    kind, share, groups = line[0], int(line[3]) / int(line[2]), int(line[4])
    if kind in ("top", "sample", "across"):
        return kind
    if groups > 4096:
        return f"{kind}, many groups"
    return f"{kind}, to {next(most for most in (1, 10, 100) if 100 * share <= most)}%"


def take_turns(replays: list[subprocess.Popen[str]], firsts: range) -> list[list[list[str]]]:
    """For each build, a line for each cuboid."""
    lines: list[list[list[str]]] = [[] for _ in replays]
    for first in [*firsts] * PASSES:
        for replay, own in zip(replays, lines, strict=True):
            ask(replay, first)
            own += hear(replay)
    count = TURN * len(firsts)
    return [
        [min(own[cuboid::count], key=lambda line: int(line[1])) for cuboid in range(count)]
        for own in lines
    ]


def main(warm_up: int, timed: int, commands: list[str]) -> None:
    replays = [start(command) for command in commands]
    for first in range(0, warm_up, TURN):
        for replay in replays:
            ask(replay, first)
        for replay in replays:
            hear(replay)
    for replay in replays:
        os.sched_setaffinity(replay.pid, {max(os.sched_getaffinity(0))})
    spent: dict[str, Counter[int]] = defaultdict(Counter)
    facts: Counter[str] = Counter()
    differing: Counter[str] = Counter()
    for lines in zip(*take_turns(replays, range(warm_up, warm_up + timed, TURN)), strict=True):
        differing[lines[0][0]] += len({line[-1] for line in lines}) > 1
        for name in "all", class_of(lines[0]):
            spent[name].update({build: int(line[1]) for build, line in enumerate(lines)})
            facts[name] += int(lines[0][2])
    print(f"{'':22} share  ns a fact, then each build's time over the first's")
    for name, each in sorted(spent.items()):
        ratios = "".join(f"{each[build] / each[0]:7.3f}" for build in range(1, len(replays)))
        print(f"{name:22}{each[0] / spent['all'][0]:6.0%}{each[0] / facts[name]:7.2f}{ratios}")
    # A sample's ties fall as the rows are ordered.
    print("answers that differ:", dict(+differing) or "none")


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
