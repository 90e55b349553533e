"""`reset-catalog` was run only on the hosts whose members had lost their data."""

import shutil

from test_blank_catalog_hosts import answers_peers
from test_controller import CATALOG

from harness import wait_until
from small_table import fill, load_small


def test_the_catalog_returns(make_cluster, tmp_path):
    cluster = fill(make_cluster())
    cluster.wait_until_healthy()
    lost, kept = CATALOG[:3], CATALOG[3:]
    cluster.kill(*CATALOG)
    # A local folder has all five members, so the other two hosts' files are put out of reach.
    spared = [cluster.paths(name)[0] for name in kept]
    spared += [cluster.folder / "run" / f"{name}.started" for name in kept]
    for path in spared:
        shutil.move(path, tmp_path / path.name)
    cluster.run("reset-catalog")
    for path in spared:
        shutil.move(tmp_path / path.name, path)

    cluster.run("start", "--wait", 0, "--name", *kept)
    wait_until(
        lambda: all(
            (answers_peers(cluster, name) or b"").count(b"clientURLs") == 5 for name in kept
        )
    )
    cluster.start(*lost)
    load_small(cluster, "second")
