"""A log disk of 20 MB. Runs in a process of its own, since it has its own mounts."""

import contextlib
import json
import shutil
import subprocess

import pytest
from psycopg import errors

from analysts import add_analyst, add_table, audit_records
from harness import Cluster
from own_network import run_scenario, run_script

READ = "SELECT count(sex) FROM study"
MIB = 1 << 20


def flood(cluster, ana, bob, logs):
    for number in range(20):
        ana.execute(f"{READ} /* {'é' * (MIB // 2)} */")
        ana.execute(f"{READ} WHERE region = %s", [f"{number}" * MIB])
        with pytest.raises(errors.DivisionByZero):
            ana.execute(f"SELECT 1 / 0 /* {'x' * MIB} */")
        ana.execute(f"DO $$ BEGIN RAISE LOG '%', repeat('x', {MIB}); END $$")
    cut = [record for record in audit_records(cluster, "ana") if "reads" in record][-1]
    assert cut["statement_bytes"] > MIB and cut["reads"] == "study (sex)"
    cluster.run("status", "--check")

    with pytest.raises(errors.DiskFull, match="user ana has logged today"):
        for _ in range(3000):
            ana.execute(f"SELECT /* {'x' * 8000} */")
    assert shutil.disk_usage(logs).free > 9_000_000
    bob.execute(f"{READ} /* {'x' * 100_000} */")
    assert len(audit_records(cluster, "bob")[-1]["statement"]) > 100_000


def fill_up(cluster, bob, logs):
    with contextlib.suppress(OSError):
        (logs / "ballast").write_bytes(bytes(20 * MIB))
    with pytest.raises(errors.DiskFull, match="cannot write the audit log"):
        bob.execute(f"{READ} /* {'x' * 5000} */")
    with pytest.raises(errors.DiskFull, match="cannot write the audit log"):
        cluster.query(f"{READ} /* {'x' * 5000} */")
    cluster.run("revoke", "--user", "ana", "--table", "study")
    refusal = cluster.refusal("status", "--check")
    assert "gateway-0, since its log disk is full" in refusal and "No space left" in refusal

    (logs / "ballast").unlink()
    bob.execute(READ)
    last = max(logs.glob("audit-*")).read_text().splitlines()[-1]
    assert json.loads(last)["statement"] == READ
    cluster.run("status", "--check")


def use_a_small_log_disk(folder):
    cluster = Cluster(folder / "cluster")
    logs = cluster.folder / "logs/gateway-0"
    try:
        cluster.up("--nodes", 3, "--disks", 1)
        cluster.run("down", "--name", "gateway-0")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20000000", "logs", logs], check=True)
        cluster.up()
        add_table(cluster, "study")
        ana, bob = (add_analyst(cluster, name, "study")() for name in ("ana", "bob"))
        flood(cluster, ana, bob, logs)
        fill_up(cluster, bob, logs)
    finally:
        cluster.down()
        shutil.rmtree(cluster.folder / "data")


def test_no_analyst_fills_the_log_disk_and_status_says_when_it_is_full(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(use_a_small_log_disk)
