"""A command whose commit gets no answer, and whose lease then ends, has exactly one effect."""

import itertools
import re
import signal
import subprocess
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
import test_learned_cuboids as learned
from test_recovered_schemas import lose

from backed_up import SCHEMA, facts, load, people
from harness import BIN, pause, wait_until
from tapped_catalog import tapped

HOSTS = ["node,gateway", "node,gateway", "node", "node", "node"]
# `recover` publishes a version by itself, and sends no commit to the catalog.
COMMIT_NOTHING = {
    *("backup", "down", "explore", "export", "group list", "infer", "init", "policy list"),
    *("query cancel", "query list", "recover", "rekey", "renew", "reset-catalog", "restart", "run"),
    *("schema", "start", "status", "targets", "units", "up", "user list", "wait"),
}
TABLE = "--table", "{0}"
HOLDER = "--user", "{0}_user"
GRANT, REVOKE = ((verb, *HOLDER, *TABLE) for verb in ("grant", "revoke"))
JOIN, LEAVE = ((f"group {verb}", "{0}_group", "{0}_user") for verb in ("join", "leave"))
NAME, UNNAME = ((f"release {verb}", "{0}") for verb in ("create", "drop"))
USER, NO_USER = ((f"user {verb}", "{0}_user") for verb in ("add", "remove"))
SUSPEND, RESUME = ((f"user {verb}", "{0}_user") for verb in ("suspend", "resume"))
GROUP, NO_GROUP = ((f"group {verb}", "{0}_group") for verb in ("add", "remove"))
SHARE, UNSHARE = (
    ("sql", "-c", f"SELECT shellcube.{verb}('{{0}}_list', '{{0}}_group')")
    for verb in ("share", "unshare")
)
LIST = "sql", "-c", "CREATE TABLE {0}_list AS SELECT true AS flag"
POLICY = "policy add", "p", *HOLDER, *TABLE, "--where", "d=a"
NO_POLICY = "policy remove", "p", *HOLDER
CREATE, DROP = ("create", "narrow.toml"), ("drop", *TABLE)
ADD_COLUMN, DROP_COLUMN = ("alter", "wide.toml"), ("alter", "narrow.toml", "--drop", "m")
FIRST, SECOND, THIRD = (("load", *TABLE, "--batch", batch, f"{batch}.csv") for batch in "123")
BY_KEY = "--replace-by", "d"
DRAIN, UNDRAIN = ("node drain", "--no-wait", "node-4"), ("node add", "--name", "node-4")

# The commands that prepare, the one that gets no answer, and the one that comes meanwhile.
CASES = {
    "create": ([], CREATE, DROP),
    "drop": ([CREATE], DROP, CREATE),
    "add a column": ([CREATE], ADD_COLUMN, DROP_COLUMN),
    "drop a column": ([CREATE, ADD_COLUMN], DROP_COLUMN, ADD_COLUMN),
    "load": ([CREATE], FIRST, ("retract", *TABLE, "--batch", "1")),
    "replace a batch": ([CREATE, FIRST], (*SECOND, "--replace", "1"), (*THIRD, "--replace", "2")),
    "replace by a key": ([CREATE, FIRST], (*SECOND, *BY_KEY), (*THIRD, *BY_KEY)),
    "retract a batch": ([CREATE, FIRST], ("retract", *TABLE, "--batch", "1"), SECOND),
    "retract where": ([CREATE, FIRST], ("retract", *TABLE, "--where", "d = 'a'"), SECOND),
    "withdraw": ([CREATE, FIRST], ("withdraw", *TABLE, "--only", "11"), SECOND),
    "name a release": ([CREATE, FIRST], NAME, UNNAME),
    "drop a release": ([CREATE, FIRST, NAME], UNNAME, NAME),
    "add a user": ([], USER, NO_USER),
    "remove a user": ([USER], NO_USER, USER),
    "password": ([USER], ("user password", "{0}_user"), ("user password", "{0}_user")),
    "suspend": ([USER], SUSPEND, RESUME),
    "resume": ([USER, SUSPEND], RESUME, SUSPEND),
    "quota": ([USER], ("user quota", "{0}_user", "1GiB"), ("user quota", "{0}_user", "2GiB")),
    "grant": ([CREATE, USER], GRANT, REVOKE),
    "revoke": ([CREATE, USER, GRANT], REVOKE, GRANT),
    "add a policy": ([CREATE, USER, GRANT], POLICY, NO_POLICY),
    "remove a policy": ([CREATE, USER, GRANT, POLICY], NO_POLICY, POLICY),
    "a group's quota": (
        [GROUP],
        *(("group quota", "{0}_group", size) for size in ("1GiB", "2GiB")),
    ),
    "add a group": ([], GROUP, NO_GROUP),
    "remove a group": ([GROUP], NO_GROUP, GROUP),
    "join": ([USER, GROUP], JOIN, LEAVE),
    "leave": ([USER, GROUP, JOIN], LEAVE, JOIN),
    "share": ([GROUP, LIST], SHARE, UNSHARE),
    "unshare": ([GROUP, LIST, SHARE], UNSHARE, SHARE),
    "add a node": ([DRAIN], UNDRAIN, DRAIN),
    "drain": ([UNDRAIN], DRAIN, UNDRAIN),
}
# Each has the test that is named after it, below.
SPECIAL = {"gateway remove", "node remove", "optimize", "promote", "restore", "user confirm"}
# By the purpose of its change: those that prepare, the one that is paused, and the later ones.
OVERTAKEN = {
    "retraction": ([CREATE, FIRST], ("retract", *TABLE, "--where", "d = 'a'"), [SECOND]),
    "drop": ([CREATE], DROP, [FIRST]),
    "change of schema": ([CREATE], ADD_COLUMN, [("alter", "narrow.toml")]),
    "creation": ([], CREATE, [CREATE, DROP]),
    "naming": ([CREATE, FIRST], NAME, [NAME, UNNAME]),
    "change of rights": ([CREATE, USER], GRANT, [REVOKE]),
}
# The same, where the later command finds nothing to do. The purpose follows the colon.
OVERTAKEN |= {
    "a repeated load: drop": ([CREATE, FIRST], DROP, [FIRST]),
    "a repeated load: retraction": ([CREATE, FIRST], ("retract", *TABLE, "--batch", "1"), [FIRST]),
    "a repeated load: load of batch 2": ([CREATE, FIRST], (*SECOND, "--replace", "1"), [FIRST]),
    "a repeated create: drop": ([CREATE], DROP, [CREATE]),
    "a repeated create: change of schema": (
        [CREATE, ADD_COLUMN],
        DROP_COLUMN,
        [("create", "wide.toml")],
    ),
}
# These are paused so briefly that they keep their leases.
COUNTERMANDED = {
    "a repeated load: drop": OVERTAKEN["a repeated load: drop"],
    "a repeated name: drop": ([CREATE, FIRST, NAME], UNNAME, [NAME]),
    "revoke: change of rights": OVERTAKEN["change of rights"],
    "leave: change of rights": ([USER, GROUP], JOIN, [LEAVE]),
    "policy: change of rights": ([CREATE, USER, POLICY], NO_POLICY, [POLICY]),
    "a new table: change of rights": ([CREATE, USER], GRANT, [DROP, CREATE]),
    "a new user: change of rights": ([CREATE, USER], GRANT, [NO_USER, USER]),
    "a new member: change of rights": ([USER, GROUP], JOIN, [NO_USER, USER]),
    "a column: change of rights": ([CREATE, USER], (*GRANT, "--columns", "n"), [REVOKE]),
}
NUMBERS = itertools.count()


def every_command():
    text = subprocess.check_output([BIN / "shellcube", "--help"], text=True)
    for name, about in re.findall(r"^  (\S+) +(.*)", text.partition("SUBCOMMANDS:")[2], re.M):
        is_group = about[0].islower()  # It then lists its members.
        yield from (f"{name} {member}" for member in about.split(", ")) if is_group else [name]


def test_no_command_is_left_out():
    tested = {command[0] for _, command, _ in CASES.values()} | SPECIAL
    assert set(every_command()) - COMMIT_NOTHING == tested
    assert all("test_" + name.replace(" ", "_") in globals() for name in SPECIAL)


@pytest.fixture(scope="module")
def shared(make_module_cluster, tmp_path_factory):
    cluster = make_module_cluster(start=False)
    with tapped(cluster, tmp_path_factory.mktemp("tap"), HOSTS) as tap:
        yield cluster, tap


def everything(cluster):
    lists = [cluster.run(f"{kind} list").stdout for kind in ("user", "group", "policy")]
    # A busy cluster may not say its epoch in the time that `status` allows.
    status = wait_until(lambda: (report := cluster.status())["epoch"] is not None and report)
    columns = """SELECT table_schema, table_name, column_name FROM information_schema.columns
                 WHERE table_name LIKE 'case%' ORDER BY 1, 2, 3"""
    return (
        lists,
        status["epoch"],
        [(table["name"], table["facts"]) for table in status["tables"]],
        [(release["name"], release["epoch"]) for release in status["releases"]],
        [node["draining"] for node in status["nodes"]],
        cluster.query(columns),
    )


def unanswered(cluster, tap, words, meanwhile=None, commits=1):
    """Pauses it at each commit for `meanwhile`, and gives the results of that."""
    meanwhile = meanwhile or (lambda: cluster.run("group add", f"other{next(NUMBERS)}"))
    calls = []

    def interrupt():
        pause(started.result().pid)
        try:
            return meanwhile()
        finally:
            tap.commits = 0
            tap.after_commit = next(hooks, None)
            started.result().send_signal(signal.SIGCONT)

    def after_commit():
        calls.append(call := pool.submit(interrupt))
        call.exception()

    hooks = itertools.repeat(after_commit, commits or 1)
    try:
        with ThreadPoolExecutor() as pool:
            tap.after_commit = next(hooks)
            started = pool.submit(cluster.spawn, *words)
            said = started.result().communicate(timeout=300)
    finally:
        tap.after_commit = None
        started.result().kill()
    results = [call.result() for call in calls]
    assert started.result().returncode == 0, said
    assert commits is None or len(calls) + tap.commits == commits, said
    assert "already" not in said[0], "it must report its own work"
    return results


def test_restore(shared, make_cluster, tmp_path):
    """It comes first, since it needs a cluster that has never had a table."""
    cluster, tap = shared
    source = make_cluster(nodes=3, disks=1)
    load(source, "restored", "one", 1, 2)
    source.run("backup", "--to", tmp_path)
    restore = "restore", "--from", tmp_path
    unanswered(cluster, tap, restore, lambda: cluster.run("drop", "--table", "restored"))
    assert cluster.status()["tables"] == []


def test_promote(shared, make_cluster, tmp_path):
    """It comes second, since a standby has no users of its own. A refresh is tested too."""
    cluster, tap = shared
    source = make_cluster(nodes=3, disks=1)
    load(source, "followed", "one", 1, 2)
    source.run("backup", "--to", tmp_path)
    refresh = "restore", "--from", tmp_path, "--refresh"

    def follow_anew():
        cluster.run("drop", "--table", "followed")
        cluster.run(*refresh)

    unanswered(cluster, tap, refresh, lambda: cluster.run("promote"))
    assert cluster.status()["standby"] is None
    follow_anew()
    unanswered(cluster, tap, ("promote",), follow_anew)
    assert cluster.status()["standby"] is not None
    cluster.run("promote")
    cluster.run("drop", "--table", "followed")


def spell_out(folder, *commands):
    """Gives the commands new names, and writes their files."""
    name = f"case{next(NUMBERS)}"
    files = {f"{batch}.csv": f"id,d,n\n1,a,{batch}\n1{batch},b,1\n" for batch in "123"}
    files["narrow.toml"] = SCHEMA.format(name)
    files["wide.toml"] = SCHEMA.format(name).replace('r"]', 'r", "m integer"]')
    paths = {file: folder / f"{name}-{file}" for file in files}
    for file, text in files.items():
        paths[file].write_text(text)
    return [[paths.get(word, word.format(name)) for word in words] for words in commands]


@pytest.mark.parametrize("case", CASES)
def test_it_does_not_undo_what_came_meanwhile(shared, tmp_path, case):
    cluster, tap = shared
    before, command, other = CASES[case]
    *before, command, other = spell_out(tmp_path, *before, command, other)
    for words in before:
        cluster.run(*words)

    def meanwhile():
        cluster.run(*other)
        return everything(cluster)

    assert unanswered(cluster, tap, command, meanwhile) == [everything(cluster)]


@pytest.mark.parametrize("case", OVERTAKEN)
def test_one_that_is_paused_before_its_commit_undoes_no_later_one(shared, tmp_path, case):
    overtake(shared, tmp_path, case, OVERTAKEN[case], expires=True)


@pytest.mark.parametrize("case", COUNTERMANDED)
def test_one_that_is_paused_briefly_undoes_no_later_one_with_nothing_to_do(shared, tmp_path, case):
    overtake(shared, tmp_path, case, COUNTERMANDED[case], expires=False)


@pytest.mark.quiet
def test_a_change_of_another_column_countermands_nothing(shared, tmp_path):
    commands = [CREATE, USER], (*GRANT, "--columns", "n"), [(*REVOKE, "--columns", "d")]
    overtake(shared, tmp_path, "change of rights", commands, expires=False, is_refused=False)


def overtake(shared, tmp_path, case, commands, expires, is_refused=True):
    cluster, tap = shared
    purpose = case.split(": ")[-1]
    before, command, later = commands
    command, *others = spell_out(tmp_path, command, *before, *later)
    for words in others[: len(before)]:
        cluster.run(*words)
    started, paused = Future(), threading.Event()

    def pause_once(record):
        if purpose.encode() in record and not paused.is_set():
            pause(started.result().pid)
            paused.set()

    tap.after_staging = pause_once
    started.set_result(process := cluster.spawn(*command))
    try:
        assert paused.wait(60)
        wait_until(lambda: not (expires and tap.has_change(purpose)))
        for words in others[len(before) :]:
            cluster.run(*words)
        wanted = is_refused and everything(cluster)
        process.send_signal(signal.SIGCONT)
        said = process.communicate(timeout=60)[1]
    finally:
        process.kill()
    if not is_refused:
        assert process.returncode == 0, said
        return
    assert (process.returncode, everything(cluster)) == (1, wanted)
    assert re.search("error: .*(lost its turn|has expired)", said)


def test_an_outcome_that_cannot_be_learnt_is_reported_and_not_tried_again(shared):
    cluster, tap = shared
    load(cluster, "unknown", "old", 1, 2)
    tap.after_commit = lambda: setattr(tap, "is_cut", True)
    try:
        said = cluster.refusal("retract", "--table", "unknown", "--where", "d='a'", "--timeout", 2)
    finally:
        tap.is_cut = False
    assert "the retraction may or may not be committed" in said
    assert "trying again" not in said
    cluster.load("unknown", "new", facts(cluster, 3))
    assert people(cluster, "unknown") == [3]


def test_optimize(shared):
    """It commits each round of cuboids."""
    cluster, tap = shared
    with learned.without_controllers(learned.filled(cluster)):
        assert learned.check(cluster, "training") == 0
        assert unanswered(cluster, tap, ("optimize", "--table", "visits"), commits=None)
        assert learned.check(cluster, 1) > 50


def test_gateway_remove(shared):
    cluster, tap = shared
    cluster.run("down", "--name", "gateway-1")
    unanswered(cluster, tap, ("gateway remove", "gateway-1"))
    assert len(cluster.status()["gateways"]) == 1


def test_node_remove(shared):
    """One commit drains the node, and another forgets it."""
    cluster, tap = shared
    unanswered(cluster, tap, ("node remove", "node-4"), commits=2)
    assert len(cluster.status()["nodes"]) == 4


def test_user_confirm(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    with tapped(cluster, tmp_path, ["node,gateway", *["node"] * 4]) as tap:
        cluster.run("user add", "ana")
        lose(cluster, lambda: cluster.run("user add", "bob"))
        cluster.run("recover", "--accept-loss")
        assert "user confirm" in cluster.run("user list").stderr
        unanswered(cluster, tap, ("user confirm",))
        assert "user confirm" not in cluster.run("user list").stderr
