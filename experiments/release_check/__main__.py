"""PYTHONPATH=tools:tests:experiments python -m release_check {run,record,check,falsify} RECORD

`record --cluster DIR` takes a cluster that others disturb. `falsify` spoils a sound record.
"""

import argparse
import sys
from pathlib import Path

from release_check import falsifying, judging, recording

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("action", choices=["run", "record", "check", "falsify"])
parser.add_argument("folder", type=Path)
for name, usual in {"seed": 1, "nodes": 12, "seconds": 600, "clients": 60, "rate": 40}.items():
    parser.add_argument(f"--{name}", type=int, default=usual)
parser.add_argument("--pause", type=float, default=1, help="mean seconds, per loader")
parser.add_argument("--cluster", type=Path)
parser.add_argument("--faults", nargs="+")
options = parser.parse_args()
folder = options.folder.resolve()
if options.action == "check":
    sys.exit(judging.judge(judging.read(folder)))
if options.action == "falsify":
    sys.exit(falsifying.falsify(judging.read(folder)))
getattr(recording, options.action)(folder, options)
