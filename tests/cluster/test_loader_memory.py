"""What a loader holds of a file with many long labels."""

import os

import pytest

from drawn_tables import declare

LABELS, LABEL_BYTES = 200_000, 1000


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="too much memory"),
    reason="a loader has no memory account",
)
def test_a_loader_holds_its_labels_at_most_twice(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    declare(cluster, "t", "id bigint", levels=["note text"])
    path = tmp_path / "notes.csv"
    with path.open("w") as file:
        file.write("id,note\n")
        file.writelines(f"{i},{i:0{LABEL_BYTES}}\n" for i in range(LABELS))
    command = cluster.command("load", "--table", "t", "--batch", "b", path)
    _, status, usage = os.wait4(os.posix_spawn(command[0], command, os.environ), 0)
    path.unlink()
    if status != 0:
        pytest.fail("the load failed")
    assert usage.ru_maxrss * 1024 <= 2 * LABELS * LABEL_BYTES, "too much memory"
