"""The tail's lab, small, and judged only by failures, answers and bytes."""

import json
import os
import shutil
import subprocess
import sys

from harness import BIN, ROOT
from needs import needs

pytestmark = needs(os.geteuid() == 0 and shutil.which("tc"), "root and iproute2")


def test_no_statement_fails_or_is_wrong_through_a_night_a_pause_and_a_lost_rack(tmp_path):
    options = (
        "--nodes 8 --racks 4 --facts 80000 --clients 6 --rows night rack --checked 13"
        " --warm-up 0 --seconds 2 --pause-after 0 --optimize 0 --patience 600"
    )
    command = [sys.executable, "-m", "tail", "lab", "--build", BIN, "--out", tmp_path]
    environment = os.environ | {"PYTHONPATH": str(ROOT / "tools")}
    subprocess.run(command + options.split(), env=environment, check=True)
    night, rack = json.loads((tmp_path / "results.json").read_text())
    assert night["checked"] and rack["checked"]
    assert rack["three_copies_s"]
    assert len(night["samples"]["node"]) == 8
