"""What a rekey leaves unfinished neither stops the next, nor spares keys from `--at-once`."""

import shutil

from harness import Cluster, wait_until
from small_table import TOTALS, fill

CATALOG = [f"catalog-{number}" for number in range(5)]


def step(cluster):
    wait_until(lambda: cluster.run("rekey", check=False).returncode == 0)


def test_a_rekey_goes_on_after_a_kill_and_at_once_replaces_its_keys_too(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3))
    step(cluster)
    cluster.run("restart", "--name", *CATALOG)
    step(cluster)
    (cluster.folder / "rekey/step").write_text("1")  # As a kill leaves it: it is written last.
    step(cluster)

    retired = Cluster(tmp_path / "retired")
    shutil.copytree(cluster.folder / "credentials", retired.folder / "credentials")
    shutil.copy(cluster.folder / "cluster.toml", retired.folder)
    retired.run("user list")

    cluster.down()
    assert "Replaced every key" in cluster.run("rekey", "--at-once").stdout
    cluster.up()

    cluster.run("user list")
    assert retired.run("user add", "eve", check=False).returncode != 0, "the old key is accepted"
    assert retired.run("sql", "-c", TOTALS, check=False).returncode != 0
