"""The upgrade of docs/guide/upgrading.md from each earlier release, and its mistakes."""

import shutil
import subprocess
import sys
from contextlib import closing

import psycopg
import pytest

from comparison.fields import Profile
from comparison.forms import FORMS, make_queries
from comparison.judges import DuckDbJudge, Session, disagreement, fail_on_any
from harness import BIN, ROOT, Cluster, generate, wait_until
from needs import each_release
from small_table import TOTALS, fill, load_small, querying, totals

ROWS = 200_000
QUERIES_PER_FORM = 12
REMEDY = "Stop every member, install one release on every host"

pytestmark = each_release


def check(cluster, judge, queries):
    expected = {query: judge.ask(query) for query in queries}
    for gateway in (0, 1):
        with closing(Session(cluster.url(gateway))) as session:
            faults = {one: disagreement(one, session.ask(one), expected[one]) for one in queries}
        fail_on_any(queries, faults.get)


def test_everything_survives_the_upgrade(release, make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    prefix = shutil.copytree(release, cluster.folder.with_name("prefix"), symlinks=True)
    cluster.program = prefix / "bin/shellcube"
    cluster.up("--gateways", 2)
    history, night = generate(tmp_path, ROWS), generate(tmp_path, ROWS, "--night", 1)
    cluster.create(tmp_path / "schema.toml")
    epoch = cluster.load("visits", "history", *history)
    analyst = {"user": "analyst", "password": cluster.run("user add", "analyst").stdout.strip()}
    cluster.run("grant", "--user", "analyst", "--table", "visits", "--columns", "sex")
    cluster.run("sql", "-c", "CREATE VIEW total AS SELECT count(*) FROM visits")
    cluster.run("backup", "--to", tmp_path / "backup")
    users = cluster.run("user list").stdout
    judge = DuckDbJudge("visits", tmp_path / "schema.toml")
    judge.add("history", history)
    profile = Profile(tmp_path / "schema.toml", judge.database)
    forms = [form for form in FORMS if form not in ("mode", "long_numerics")]
    queries = [one for form in forms for one in make_queries(profile, form, QUERIES_PER_FORM, 1)]

    cluster.down()
    install = [sys.executable, ROOT / "packaging/bundle.py", "install", BIN.parent, prefix]
    subprocess.run(install, check=True)
    cluster.up()

    assert cluster.query("SELECT *, shellcube.epoch() FROM total") == [(ROWS, epoch)]
    restored = make_cluster(nodes=3, gateways=2)
    restored.run("restore", "--from", tmp_path / "backup")
    restored.run("user confirm")
    for one in (cluster, restored):
        check(one, judge, queries)
        assert one.run("user list").stdout == users
        with one.connect(**analyst) as connection:
            assert connection.execute("SELECT count(*) FROM visits").fetchone() == (ROWS,)
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute("SELECT sum(cost) FROM visits")

    assert cluster.load("visits", "history", *history) == epoch
    cluster.load("visits", "night", *night)
    judge.add("night", night)
    check(cluster, judge, queries)
    cluster.run("backup", "--to", tmp_path / "backup", "--adopt-folder")
    cluster.wait_until_healthy()


@pytest.fixture
def releases(release, make_cluster):
    """One cluster folder, as each release's program sees it. The earlier one runs it."""
    new = make_cluster(start=False)
    old = Cluster(new.folder, release / "bin/shellcube")
    old.up("--gateways", 2)
    fill(old).run("user add", "analyst")
    return old, new


def replace(program, *names):
    program.run("down", "--name", *names)
    program.run("start", "--wait", 0, "--name", *names)


def assert_no_answer(cluster, gateway):
    with pytest.raises(psycopg.OperationalError):
        cluster.query(TOTALS, gateway=gateway)


def assert_status_names(new, *names):
    (problem,) = wait_until(lambda: [one for one in new.status()["problems"] if REMEDY in one])
    assert problem.startswith(", ".join(names)) and "another release" in problem


def test_new_commands_leave_a_running_earlier_release_alone(releases):
    old, new = releases
    facts = old.folder / "first.csv"
    with querying(old):
        assert REMEDY in new.refusal("status", "--check")
        for command in (
            ["restart"],
            ["recover", "--accept-loss"],
            ["load", "--table", "visits", "--batch", "second", "--again", facts],
            ["user remove", "analyst"],
            ["drop", "--table", "visits"],
        ):
            assert REMEDY in new.refusal(*command), command
    assert old.status()["healthy"]
    assert "analyst" in old.run("user list").stdout


def test_an_upgrade_of_one_member_at_a_time_gives_no_wrong_answer(releases):
    old, new = releases
    replace(new, "gateway-1", "node-0", "node-1", "controller-0")
    assert_status_names(new, "controller-1", "controller-2", "gateway-0", "node-2", "node-3")
    assert REMEDY in new.refusal("wait", "--name", "gateway-1", "--wait", 1)
    assert REMEDY in new.refusal("recover", "--accept-loss")

    # The earlier release still has a majority, and commits what the others can't hear of.
    load_small(old, "second")
    assert old.query(TOTALS) == totals(2)
    assert_no_answer(old, gateway=1)

    # Now the new one has it, but two of those three lack the batch.
    replace(new, "node-2")
    for gateway in (0, 1):
        assert_no_answer(old, gateway)

    replace(new, "node-3", "node-4", "controller-1", "controller-2")
    upgraded = [f"node-{n}" for n in range(5)] + [f"controller-{n}" for n in range(3)]
    new.run("wait", "--name", *upgraded, "gateway-1")
    assert_status_names(new, "gateway-0")
    assert new.query(TOTALS, gateway=1) == totals(2)
    load_small(new, "third", "--again")
    assert_no_answer(old, gateway=0)
    old.refusal("user remove", "analyst")
    old.refusal("drop", "--table", "visits")

    new.run("restart", "--name", "gateway-0")
    new.wait_until_healthy()
    assert new.query(TOTALS) == totals(3)
    assert "analyst" in new.run("user list").stdout


def test_the_earlier_release_refuses_what_the_new_one_has_changed(releases):
    old, new = releases
    old.down()
    new.up()
    load_small(new, "second", "--again")
    new.down()

    old.refusal("start", "--wait", 10)
    assert_no_answer(old, gateway=0)
    old.down()
    new.up()
    assert new.query(TOTALS) == totals(2)
