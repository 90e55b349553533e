"""Runs the tutorial in one shell. A text block is the output of the commands before it."""

import os
import re
import subprocess

import pytest

from harness import BIN, EARLIER, LAST, LATEST, ROOT
from needs import needs_earlier, needs_last, needs_latest

BLOCKS = re.compile(r"```sh\n(.*?)```(?:\n\n```text\n(.*?)```)?", re.DOTALL)
INSTALLED = "lib/shellcube/share/shellcube/docs/tutorial.md"  # Its place before 0.4.0.
DIVIDER = "=== next block ==="


def lines(text):
    return [line.rstrip() for line in text.splitlines() if line.strip()]


@pytest.mark.parametrize(
    "page",
    [
        ROOT / "docs/guide/tutorial.md",
        pytest.param(EARLIER / INSTALLED, marks=needs_earlier),
        pytest.param(LAST / INSTALLED, marks=needs_last),
        pytest.param(LATEST / INSTALLED.replace("docs/", "docs/guide/"), marks=needs_latest),
    ],
    ids=["of today", "of 0.2.0", "of 0.3.0", "of 0.4.0"],
)
def test_the_tutorial_gives_the_output_that_it_shows(make_cluster, page):
    blocks = BLOCKS.findall(page.read_text())
    assert sum(bool(shown) for _, shown in blocks) >= 5
    done = subprocess.run(
        ["sh", "-ec", f"echo '{DIVIDER}'\n".join(commands for commands, _ in blocks)],
        cwd=make_cluster(start=False).folder.parent,
        env=os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}", "PSQLRC": os.devnull},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr
    for (commands, shown), printed in zip(blocks, done.stdout.split(DIVIDER), strict=True):
        assert not shown or lines(printed) == lines(shown), commands
