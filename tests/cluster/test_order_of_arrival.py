"""A command that tries again keeps its place, and one that has lost it undoes no later command."""

import os
import signal
import socket

import pytest
from test_load_faults import await_message

from backed_up import SCHEMA
from harness import free_port, pause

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
    listen = "--listen", f"127.0.0.1:{free_port()}"  # The whole machine has few default ports.
    writer = load(cluster, table, "monday", "7,a,2", "--part", "1/2", *listen, *options)
    await_message(writer, "waiting for part 2")
    return writer


def values(cluster, table):
    return [n for (n,) in cluster.query(f"SELECT n FROM {table} WHERE id = 7 ORDER BY 1")]


def test_a_load_that_has_lost_its_turn_undoes_no_later_command(cluster):
    """They run side by side, since each waits for a lease to end."""
    pairs = {"both": (BY_KEY, BY_KEY), "older": (BY_KEY, ()), "newer": ((), BY_KEY)}
    paused = [begin_monday(cluster, f"{name}_corrects", *pairs[name][0]) for name in pairs]
    paused += [begin_monday(cluster, table) for table in ("retracted", "unmatched")]
    try:
        for writer in paused:
            writer.send_signal(signal.SIGSTOP)
        succeed(
            cluster.spawn("retract", "--table", "retracted", "--where", "d = 'a'"),
            cluster.spawn("retract", "--table", "unmatched", "--where", "d = 'b'"),
            *(
                load(cluster, f"{one}_corrects", "tuesday", "7,a,3", *pairs[one][1])
                for one in pairs
            ),
        )
        for writer in paused:
            writer.send_signal(signal.SIGCONT)
        for writer in paused:
            assert "monday lost its turn" in writer.communicate(timeout=60)[1], writer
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


def test_a_command_that_began_in_an_outage_undoes_no_later_one(cluster):
    cluster.create(SCHEMA.format("outage"))
    succeed(load(cluster, "outage", "sunday", "7,a,1"))
    cluster.run("release create", "kept")
    cluster.status()
    cluster.pause(*(servers := [f"catalog-{number}" for number in range(5)]))
    older = [
        load(cluster, "outage", "monday", "7,a,2", *BY_KEY),
        cluster.spawn("retract", "--table", "outage", "--where", "d = 'a'"),
        cluster.spawn("drop", "--table", "outage"),
        cluster.spawn("release drop", "kept"),
    ]
    try:
        try:
            for command in older:
                await_message(command, "trying again")
                pause(command.pid)  # As in the pause between two tries.
        finally:
            cluster.resume(*servers)
        cluster.run("release create", "kept")  # After the load, it would name another epoch.
        succeed(load(cluster, "outage", "tuesday", "7,a,3"))
        for command in older:
            command.send_signal(signal.SIGCONT)
            assert "lost its turn" in command.communicate(timeout=60)[1]
    finally:
        for command in older:
            command.kill()
    assert values(cluster, "outage") == [1, 3]
    assert cluster.query("SELECT count(*) FROM shellcube.releases") == [(1,)]


def test_a_command_waits_for_its_timeout_only_once(cluster):
    with begin_monday(cluster, "busy") as holder:
        try:
            said = cluster.refusal("withdraw", "--table", "busy", "--only", "--timeout", 2, 7)
        finally:
            holder.kill()
    assert "busy with the load" in said
    assert "trying again, since the table is busy" not in said


def test_a_load_whose_store_is_silent_holds_up_no_withdrawal(cluster, monkeypatch):
    cluster.create(SCHEMA.format("held"))
    with socket.create_server(("127.0.0.1", 0)) as store:
        store.settimeout(60)
        for name, value in {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{store.getsockname()[1]}",
            "AWS_ACCESS_KEY_ID": "nobody",
            "AWS_SECRET_ACCESS_KEY": "none",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "no_proxy": "127.0.0.1",
        }.items():
            monkeypatch.setenv(name, value)
        with cluster.spawn("load", "--table", "held", "--batch", "b", "s3://lake/d/") as loader:
            try:
                with store.accept()[0]:
                    done = cluster.run(
                        "withdraw", "--table", "held", "--only", "--timeout", 10, 1, check=False
                    )
            finally:
                loader.kill()
    assert done.returncode == 0, "the table is held"
