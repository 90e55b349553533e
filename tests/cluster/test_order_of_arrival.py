"""A command that tries again keeps its place, and one that has lost it undoes no later command."""

import signal

import pytest
from test_load_faults import await_message

from backed_up import SCHEMA

BY_KEY = "--replace-by", "d"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(disks=1, options=("--threads", 1, "--memory-mib", 256))


def load(cluster, table, batch, row, *options):
    path = cluster.folder / f"{table}-{batch}-{row}.csv"
    path.write_text(f"id,d,n\n{row}\n")
    return cluster.spawn("load", "--table", table, "--batch", batch, path, *options)


def succeed(*commands):
    for command in commands:
        said = command.communicate(timeout=120)
        assert command.returncode == 0, said


def begin_monday(cluster, table, *options):
    """It has the table's lock until its second part comes."""
    cluster.create(SCHEMA.format(table))
    succeed(load(cluster, table, "sunday", "7,a,1"))
    writer = load(cluster, table, "monday", "7,a,2", "--part", "1/2", *options)
    await_message(writer, "waiting for part 2")
    return writer


def values(cluster, table):
    return [n for (n,) in cluster.query(f"SELECT n FROM {table} WHERE id = 7 ORDER BY 1")]


def test_a_load_that_has_lost_its_turn_undoes_no_later_command(cluster):
    """They run side by side, since each waits for a lease to end."""
    pairs = {"both": (BY_KEY, BY_KEY), "older": (BY_KEY, ()), "newer": ((), BY_KEY)}
    paused = [begin_monday(cluster, f"{name}_corrects", *pairs[name][0]) for name in pairs]
    paused.append(begin_monday(cluster, "retracted"))
    try:
        for writer in paused:
            writer.send_signal(signal.SIGSTOP)
        succeed(
            cluster.spawn("retract", "--table", "retracted", "--where", "d = 'a'"),
            *(
                load(cluster, f"{one}_corrects", "tuesday", "7,a,3", *pairs[one][1])
                for one in pairs
            ),
        )
        for writer in paused:
            writer.send_signal(signal.SIGCONT)
        for writer in paused:
            assert "monday lost its turn" in writer.communicate(timeout=60)[1]
            assert writer.returncode == 1
    finally:
        for writer in paused:
            writer.kill()
    assert [values(cluster, f"{name}_corrects") for name in pairs] == [[3], [1, 3], [3]]
    assert values(cluster, "retracted") == []


def test_a_load_that_loses_a_node_keeps_its_place(cluster):
    tables = {"corrected": BY_KEY, "added": ()}
    commands = []
    for table, options in tables.items():
        commands.append(begin_monday(cluster, table, *options))
        for batch, row in ("tuesday", "7,a,3"), ("wednesday", "7,a,4"):
            commands.append(load(cluster, table, batch, row, *BY_KEY))
            await_message(commands[-1], "busy with the load of batch monday")
    # They forget the rows that were staged, so the load must start again.
    cluster.restart(*(node["name"] for node in cluster.status()["nodes"]))
    for table, options in tables.items():
        commands.append(load(cluster, table, "monday", "8,a,2", "--part", "2/2", *options))
    for writer in commands[0], commands[3]:
        await_message(writer, "trying again")
    succeed(*commands)
    assert [values(cluster, table) for table in tables] == [[4], [4]]
