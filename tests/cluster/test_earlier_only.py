"""Somebody who left one table with an earlier release's `--only` is still in the other studies."""

import pytest

from backed_up import drop, load, people
from harness import LAST
from needs import needs_last


@needs_last
@pytest.mark.xfail(strict=True, reason="an earlier list doesn't say who left with --only")
def test_a_table_that_is_made_again_takes_those_who_never_left_it(make_cluster):
    cluster = make_cluster(start=False)
    present, cluster.program = cluster.program, LAST / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    load(cluster, "visits", "one", 1, 2, 3)
    load(cluster, "pilot", "one", 1, 2, 3)
    cluster.run("withdraw", "--table", "pilot", "--only", 1)
    cluster.down()
    cluster.program = present
    cluster.up()
    assert people(cluster, "visits") == [1, 2, 3]

    drop(cluster, "visits")  # As one does to change a column's type.
    load(cluster, "visits", "one", 1, 2, 3)
    assert people(cluster, "visits") == [1, 2, 3]
