"""Runs a scenario in a process of its own, with a network that it may cut.

A test calls `run_script` on its own file, which as a script calls `run_scenario`.
"""

import os
import subprocess
import sys
from pathlib import Path

from history.faults import mark_connections
from history.lab import enter_namespaces
from needs import require

NOT_ISOLATED = 77


def run_script(script, folder):
    """Gives the exit code, or skips the test on a machine that can't partition."""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run([sys.executable, script, folder], env=environment, check=False)
    require(done.returncode != NOT_ISOLATED, "root, nftables and iproute2, for partitions")
    return done.returncode


def run_scenario(scenario):
    if not enter_namespaces():
        sys.exit(NOT_ISOLATED)
    mark_connections()
    scenario(Path(sys.argv[1]))
