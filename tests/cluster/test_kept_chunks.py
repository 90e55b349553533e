"""Parts send their rows once, and again only those of a builder that is lost."""

import contextlib
import os
from pathlib import Path

import pytest
from test_load_faults import acknowledged, await_message, start_part, write_parts

from harness import wait_until
from points import point
from typed_table import TypedTable


def end_without_feeding_again(*parts):
    for part in parts:
        complaint = part.communicate(timeout=120)[1]
        assert part.returncode == 0 and "trying again" not in complaint, complaint


def ports_called_by(pid):
    sockets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(descriptor))
    connections = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {int(one[2][-4:], 16) for one in connections if f"socket:[{one[9]}]" in sockets}


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_two_neighbours_are_lost_with_the_rows_that_they_were_sent(cluster, tmp_path, fault):
    table = TypedTable(cluster)
    files, rows = write_parts(tmp_path, 3)
    with point("load.before_build") as staged:
        parts = [start_part(table, files, part) for part in (1, 2, 3)]
        staged.reached(parts[0].pid)
        getattr(cluster, fault)("node-1", "node-2")
    end_without_feeding_again(*parts)
    if fault == "pause":
        cluster.resume("node-1", "node-2")
    table.assert_holds(rows)


def test_a_part_that_is_lost_together_with_a_builder_is_named_and_run_again(cluster, tmp_path):
    table = TypedTable(cluster)
    files, rows = write_parts(tmp_path, 3)
    with point("load.before_build") as staged:
        writer, second, third = (start_part(table, files, part) for part in (1, 2, 3))
        staged.reached(writer.pid)
        third.kill()
        third.communicate()
        cluster.kill("node-1")
    await_message(writer, "waiting for part 3 to send another builder its rows")
    table.assert_holds([])
    assert len(acknowledged(start_part(table, files, 3), writer, second)) == 1
    table.assert_holds(rows)


def test_a_part_that_waits_hangs_up_on_the_builders(shared_cluster, tmp_path):
    table = TypedTable(shared_cluster)
    files, rows = write_parts(tmp_path, 2)
    nodes = {int(node["address"].rpartition(":")[2]) for node in shared_cluster.status()["nodes"]}
    with point("load.before_build") as staged:
        writer, second = (start_part(table, files, part) for part in (1, 2))
        staged.reached(writer.pid)
        assert nodes <= ports_called_by(writer.pid)
        # It goes on asking up to three nodes of its own machine how busy they are.
        wait_until(lambda: len(nodes & ports_called_by(second.pid)) <= 3)
    end_without_feeding_again(writer, second)
    table.assert_holds(rows)
