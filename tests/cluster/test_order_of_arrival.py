"""A command that tries again keeps its place, and one that has lost it undoes no later command."""

import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from test_load_faults import await_message
from test_rights_commit import lose_the_catalog

from backed_up import SCHEMA, drop
from harness import free_port, pause, wait_until
from held_up import needs_strace, stalled_at_start
from needs import needs
from points import command_of, point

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
    writers = commands[0], commands[3]
    nodes = [node["name"] for node in cluster.status()["nodes"]]
    with point("load.before_build", when=lambda pid: pid in (w.pid for w in writers)) as building:
        for table, options in tables.items():
            commands.append(load(cluster, table, "monday", "8,a,2", "--part", "2/2", *options))
        building.reached()
        building.reached()
        # No builder is left to be sent the rows, so the load must start again.
        cluster.kill(*nodes)
    try:
        for writer in writers:
            await_message(writer, "trying again")
    finally:
        cluster.up()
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
                        "withdraw",
                        "--table",
                        "held",
                        "--allow-unknown",
                        "--only",
                        "--timeout",
                        10,
                        1,
                        check=False,
                    )
            finally:
                loader.kill()
    assert done.returncode == 0, "the table is held"


def test_a_name_that_is_looked_up_late_reaches_no_later_table(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    for table in "again", "restored", "gone":
        cluster.create(SCHEMA.format(table))
        succeed(load(cluster, table, "sunday", "7,a,1"))
    cluster.run("backup", "--to", tmp_path / "backup")
    (schema := tmp_path / "gone.toml").write_text(SCHEMA.format("gone"))
    cluster.status()
    cluster.pause(*(servers := [f"catalog-{number}" for number in range(5)]))
    older = [
        cluster.spawn("retract", "--table", "again", "--batch", "sunday"),
        cluster.spawn("drop", "--table", "restored"),
        cluster.spawn("create", schema),
    ]
    try:
        try:
            for command in older:
                await_message(command, "trying again")
                pause(command.pid)
        finally:
            cluster.resume(*servers)
        drop(cluster, "again", "restored", "gone")
        cluster.run("restore", "--from", tmp_path / "backup")
        drop(cluster, "again", "gone")
        cluster.create(SCHEMA.format("again"))
        succeed(load(cluster, "again", "sunday", "7,a,2"))
        for command in older:
            command.send_signal(signal.SIGCONT)
            assert "lost its turn" in command.communicate(timeout=60)[1]
    finally:
        for command in older:
            command.kill()
    assert [values(cluster, table) for table in ("again", "restored")] == [[2], [1]]
    assert len(cluster.status()["tables"]) == 2


def test_a_cancelled_share_undoes_no_later_one(cluster):
    cluster.run("group add", "team")
    names = [f"list{number}" for number in range(8)]
    share = "SELECT shellcube.share('public.{}', 'team', ids => '{{}}')"
    waiting = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ~ 'again$'"

    def share_twice(name):
        with cluster.connect() as session, pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("SET statement_timeout = '500ms'")
            session.execute(share.format(name))
        with cluster.connect() as session:
            session.execute(f"UPDATE public.{name} SET word = 'new'")
            session.execute(share.format(name) + " AS again")

    with cluster.connect() as session, ThreadPoolExecutor(len(names)) as pool:
        for name in names:
            session.execute(f"CREATE TABLE public.{name} AS SELECT 'old' AS word")
        cluster.status()
        cluster.pause(*(servers := [f"catalog-{number}" for number in range(5)]))
        try:
            calls = [pool.submit(share_twice, name) for name in names]
            wait_until(
                lambda: (
                    session.execute(waiting).fetchone() == (len(names),)
                    or any(call.done() for call in calls)
                )
            )
        finally:
            cluster.resume(*servers)
        for call in calls:
            call.result()
        wait_until(lambda: not cluster.status()["changes"])
        assert {session.execute(f"TABLE team.{name}").fetchone() for name in names} == {("new",)}


def with_clock(shift, command):
    faked = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", shift, *command]
    return subprocess.Popen(faked, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


@needs(shutil.which("faketime"), "faketime")
@pytest.mark.parametrize("shift", ["+60", "-60"])
def test_no_clock_lets_an_older_removal_take_a_later_load(cluster, shift):
    table = f"clock_{'ahead' if shift[0] == '+' else 'behind'}"
    cluster.create(SCHEMA.format(table))
    succeed(load(cluster, table, "sunday", "7,a,1"))
    (later := cluster.folder / f"{table}.csv").write_text("id,d,n\n7,a,3\n")
    cluster.status()
    cluster.pause(*(servers := [f"catalog-{number}" for number in range(5)]))
    with cluster.spawn("retract", "--table", table, "--where", "d = 'a'") as older:
        try:
            try:
                await_message(older, "trying again")
                pause(older.pid)
            finally:
                cluster.resume(*servers)
            succeed(
                with_clock(shift, cluster.command("load", "--table", table, "--batch=b", later))
            )
            older.send_signal(signal.SIGCONT)
            assert "lost its turn" in older.communicate(timeout=60)[1]
        finally:
            older.kill()
    assert values(cluster, table) == [1, 3]


@needs(shutil.which("faketime"), "faketime")
def test_no_clock_refuses_a_later_command(cluster):
    cluster.create(SCHEMA.format("skewed"))
    for shift, batch in ("+1d", "sunday"), ("-1d", "monday"), ("+0", "tuesday"):
        for condition in "d = 'a'", "d = 'b'":  # The second has nothing to do.
            retract = cluster.command("retract", "--table", "skewed", "--where", condition)
            succeed(with_clock(shift, retract))
        succeed(load(cluster, "skewed", batch, f"7,a,{len(batch)}{ord(batch[0])}"))
    assert values(cluster, "skewed") == [7116]


@pytest.mark.parametrize(
    ("table", "older_words"),
    [("held_drop", ["drop"]), ("held_removal", ["retract", "--where", "d = 'a'"])],
)
def test_a_command_that_stalls_before_it_queues_undoes_no_later_one(cluster, table, older_words):
    cluster.create(SCHEMA.format(table))
    with (
        point("commit.before_queueing", when=lambda pid: table in command_of(pid)) as queueing,
        cluster.spawn(*older_words, "--table", table) as older,
    ):
        held = queueing.reached(older.pid)
        queueing.hold_no_more()
        succeed(load(cluster, table, "sunday", "7,a,1"))
        held.go()
        assert "lost its turn" in older.communicate(timeout=60)[1]
    assert values(cluster, table) == [1]


# Each of these has an uptime of its own, which nobody else's can be compared with.
ELSEWHERE = "unshare", "--time", "--boottime=99999", "--fork"
needs_other_uptimes = needs(os.geteuid() == 0, "root")


@needs_strace
@needs_other_uptimes
@pytest.mark.parametrize("host", [(), ELSEWHERE], ids=["here", "elsewhere"])
@pytest.mark.parametrize(("calls", "traced"), [("connect", "connect("), ("sendto,sendmsg", "send")])
def test_a_command_that_stalls_at_its_first_connection_undoes_no_later_one(
    cluster, monkeypatch, calls, traced, host
):
    table = f"stalled_{traced[:4]}_{len(host)}"
    monkeypatch.delenv("USER", raising=False)  # A library then asks the name service, before main.
    cluster.create(SCHEMA.format(table))
    (later := cluster.folder / f"{table}.csv").write_text("id,d,n\n7,a,1\n")
    with stalled_at_start(cluster.command("drop", "--table", table), calls, traced) as (_, finish):
        loading = cluster.command("load", "--table", table, "--batch=b", later)
        subprocess.run([*host, *loading], check=True)
        assert "lost its turn" in finish()
    assert values(cluster, table) == [1]


@needs_strace
@needs_other_uptimes
@pytest.mark.parametrize("host", [(), ELSEWHERE], ids=["here", "elsewhere"])
def test_a_slow_start_yields_to_no_earlier_command(cluster, host):
    table = f"slow_start_{len(host)}"
    cluster.create(SCHEMA.format(table))
    succeed(load(cluster, table, "sunday", "7,a,1"))
    for condition in "d = 'b'", "d = 'a'":  # The first has nothing to do.
        retract = cluster.command("retract", "--table", table, "--where", condition)
        subprocess.run([*host, *retract], check=True)
        (file := cluster.folder / f"{table}.csv").write_text(f"id,d,n\n7,c,{ord(condition[5])}\n")
        loading = cluster.command("load", "--table", table, f"--batch={condition[5]}", file)
        with stalled_at_start(loading) as (slow, finish):
            said = finish()
            assert slow.returncode == 0, said
    assert values(cluster, table) == [97, 98]


@needs_strace
@needs_other_uptimes
def test_a_slow_start_that_nothing_can_time_is_refused_only_once(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA.format("rebooted"))
    cluster.run("down")
    subprocess.run([*ELSEWHERE, *cluster.command("up")], check=True)
    (file := cluster.folder / "rebooted.csv").write_text("id,d,n\n7,a,1\n")
    loading = cluster.command("load", "--table=rebooted", "--batch=b", file)
    subprocess.run([*ELSEWHERE, *loading], check=True)
    cluster.run("down")
    cluster.up()
    retract = cluster.command("retract", "--table=rebooted", "--where", "d = 'a'")
    for is_refused in True, False:
        with stalled_at_start(retract) as (_, finish):
            assert ("lost its turn" in finish()) == is_refused
    assert values(cluster, "rebooted") == []


@needs_strace
@pytest.mark.parametrize("stall", ["start", "queue"])
def test_a_lost_catalog_lets_no_stalled_command_undo_a_later_one(make_cluster, stall):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA.format("kept"))
    words = "retract", "--table", "kept", "--where", "d = 'a'"

    def go_past():
        succeed(load(cluster, "kept", "later", "7,a,1"))
        lose_the_catalog(cluster)
        cluster.up()

    if stall == "start":
        with stalled_at_start(cluster.command(*words)) as (_, finish):
            go_past()
            said = finish()
    else:
        with point("commit.before_queueing", when=lambda pid: "retract" in command_of(pid)) as held:
            older = cluster.spawn(*words)
            held.reached(older.pid)
            go_past()
        said = older.communicate(timeout=60)[1]
    assert "lost its turn" in said
    assert values(cluster, "kept") == [1]
    cluster.run(*words)
    assert values(cluster, "kept") == []


@needs_strace
def test_a_lost_catalog_refuses_no_stalled_command_that_began_last(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA.format("last"))
    succeed(load(cluster, "last", "earlier", "7,a,1"))
    retract = cluster.command("retract", "--table", "last", "--where", "d = 'a'")
    with stalled_at_start(retract) as (slow, finish):
        lose_the_catalog(cluster)
        cluster.up()
        said = finish()
        assert slow.returncode == 0, said
    assert values(cluster, "last") == []


def test_a_stalled_removal_yields_to_a_later_load_that_is_still_open(cluster):
    with point("commit.before_queueing", when=lambda pid: "retract" in command_of(pid)) as queueing:
        cluster.create(SCHEMA.format("still_open"))
        older = cluster.spawn("retract", "--table", "still_open", "--where", "d = 'a'")
        queueing.reached(older.pid)
        time.sleep(1.1)
        listen = "--listen", f"127.0.0.1:{free_port()}"
        later = load(cluster, "still_open", "monday", "7,a,2", "--part", "1/2", *listen)
        await_message(later, "waiting for part 2")
    await_message(older, "busy with the load of batch monday")
    succeed(load(cluster, "still_open", "monday", "8,a,2", "--part", "2/2"), later)
    assert "lost its turn" in older.communicate(timeout=60)[1]
    assert values(cluster, "still_open") == [2]


def test_corrections_that_begin_together_go_in_either_order(cluster):
    cluster.create(SCHEMA.format("together"))
    began = time.monotonic()
    with point(
        "commit.before_queueing", when=lambda pid: "together" in command_of(pid)
    ) as queueing:
        first = load(cluster, "together", "one", "7,a,1", *BY_KEY)
        held = queueing.reached(first.pid)
        queueing.hold_no_more()
        listen = "--listen", f"127.0.0.1:{free_port()}"
        second = load(cluster, "together", "two", "7,a,2", "--part", "1/2", *listen, *BY_KEY)
        await_message(second, "waiting for part 2")
        held.go()
    await_message(first, "busy with the load of batch two")
    were_together = time.monotonic() - began < 1
    succeed(load(cluster, "together", "two", "8,a,2", "--part", "2/2", *BY_KEY), second)
    has_yielded = "lost its turn" in first.communicate(timeout=60)[1]
    assert (first.returncode == 0) != has_yielded
    assert not (were_together and has_yielded)
    assert values(cluster, "together") == [2 if has_yielded else 1]


@pytest.mark.parametrize("deed", ["share", "unshare", "group remove"])
def test_a_share_that_waited_for_a_paused_gateway_undoes_no_later_one(make_cluster, deed):
    cluster = make_cluster(nodes=3, disks=1, gateways=2)
    cluster.run("group add", "team")
    share = "shellcube.share('public.list', 'team')"
    unshare = "SELECT shellcube.unshare('list', 'team')"
    with (
        cluster.connect() as older,
        cluster.connect() as gate,
        cluster.connect(1) as later,
        ThreadPoolExecutor() as pool,
    ):

        def waits_for(kind):
            sql = "SELECT wait_event_type FROM pg_stat_activity WHERE pid = %s"
            return gate.execute(sql, [pid]).fetchone() == (kind,)

        pid = older.info.backend_pid
        older.execute(f"CREATE TABLE public.list AS SELECT 'old' AS word; SELECT {share}")
        if deed != "share":
            later.execute(unshare)
        later.execute("CREATE TABLE public.list AS SELECT 'new' AS word")
        gate.execute("SELECT pg_advisory_lock(1)")
        call = pool.submit(older.execute, f"SELECT shellcube.epoch(), pg_advisory_lock(1), {share}")
        wait_until(lambda: waits_for("Lock"))
        cluster.pause("gateway-0")
        try:
            gate.execute("SELECT pg_advisory_unlock(1)")
            wait_until(lambda: waits_for("Extension"))
            older.cancel()
            assert isinstance(call.exception(60), psycopg.errors.QueryCanceled)
            if deed == "share":
                later.execute(f"SELECT {share}")
            elif deed == "unshare":
                with pytest.raises(psycopg.Error, match="there is no"):
                    later.execute(unshare)
            else:
                cluster.run(deed, "team")
                cluster.run("group add", "team")
        finally:
            cluster.resume("gateway-0")
        older.execute("SELECT shellcube.epoch()")  # The gateway answers a session's calls in order.
        wait_until(lambda: not cluster.status()["changes"])
        cluster.run("group add", "last")  # It waits until the gateways are up to date.
        if deed != "share":
            assert later.execute("SELECT to_regclass('team.list')").fetchone() == (None,)
        else:
            assert later.execute("TABLE team.list").fetchall() == [("new",)]


@pytest.mark.parametrize("stall", ["paused gateway", "later part"])
def test_a_slow_share_undoes_no_later_one(make_cluster, stall):
    cluster = make_cluster(nodes=3, disks=1, gateways=2)
    cluster.run("group add", "team")
    share = "SELECT shellcube.share('list', 'team', ids => '{}')"
    rows = 1 if stall == "paused gateway" else 200_000
    with cluster.connect() as older, cluster.connect(1) as later, ThreadPoolExecutor() as pool:
        older.execute(
            f"CREATE TABLE list AS SELECT repeat('old', 30) word FROM generate_series(1, {rows})"
        )
        later.execute("CREATE TABLE list AS SELECT 'new' word")
        older.execute(share)
        with point("share.later_part") as sending:
            if stall == "paused gateway":
                cluster.pause("gateway-0")
            try:
                call = pool.submit(older.execute, share)
                if stall == "later part":
                    sending.reached()
                time.sleep(2)
                later.execute(share)
            finally:
                cluster.resume("gateway-0")
        assert "lost its turn" in str(call.exception(60))
        assert later.execute("TABLE team.list").fetchall() == [("new",)]
        older.execute(share)


def test_a_long_list_of_members_yields_only_to_the_removal_of_its_own(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    users = [f"user{number:03}" for number in range(100)]
    for user in *users, "other":
        cluster.run("user add", "--external", user)

    def add_beside_removal(group, leaver):
        with (
            point("commit.before_queueing", when=lambda pid: group in command_of(pid)) as queueing,
            cluster.spawn("group add", group, *users) as older,
        ):
            held = queueing.reached(older.pid)
            cluster.run("user remove", leaver)
            cluster.run("user add", "--external", leaver)
            queueing.hold_no_more()
            held.go()
            return older.communicate(timeout=60)[1]

    assert "lost its turn" not in add_beside_removal("first", "other")
    assert "lost its turn" in add_beside_removal("second", users[-1])
    listed = cluster.run("group list").stdout
    assert "first" in listed and "second" not in listed
