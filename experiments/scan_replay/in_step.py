"""Compares replays by having them take turns, 64 queries at a time.

A shared machine's speed drifts by a third within seconds. Turns this short see the same machine,
and the ratios repeat to about 1%.

usage: in_step.py "scan_replay OPTIONS -- RUN..." "other_build OPTIONS -- RUN..." ...
"""

import subprocess
import sys


def main(commands: list[str]) -> None:
    replays = [
        subprocess.Popen(
            command.replace(" -- ", " --in-step -- "),
            shell=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        for command in commands
    ]
    pipes = [(replay.stdin, replay.stdout) for replay in replays if replay.stdin and replay.stdout]
    for _, out in pipes:
        out.readline()
        out.readline()
    turns: list[list[list[bytes]]] = [[] for _ in pipes]
    try:
        while True:
            for (into, out), taken in zip(pipes, turns, strict=True):
                into.write(b"\n")
                taken.append(out.readline().split())
    except BrokenPipeError:
        pass
    means = []
    for taken in turns:
        lines = [line for line in taken if line]
        means.append(sum(float(line[0]) for line in lines) / len(lines))
        digest = sum(int(line[-1], 16) for line in lines)
        print(
            f"{means[-1]:.2f} core-ms, {means[-1] / means[0]:.3f} of the first, digest {digest:x}"
        )


if __name__ == "__main__":
    main(sys.argv[1:])
