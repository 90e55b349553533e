"""An upgrade whose first starts are killed part way keeps everything."""

import contextlib
import os
import random
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest
from test_backup_folder import run_by
from test_marks import Visits
from test_stored import run_formats

from harness import EARLIER, children_of, wait_until, watch
from needs import each_release

ANALYST = {"user": "analyst", "password": "secret"}
OWN_WORK = """
CREATE TABLE chosen AS SELECT DISTINCT person FROM visits WHERE site = 's1';
CREATE INDEX ON chosen (person);
CREATE VIEW costs AS SELECT site, sum(cost) FROM visits GROUP BY 1;
CREATE VIEW chosen_drugs AS SELECT drug, count(*) FROM visits JOIN chosen USING (person) GROUP BY 1;
CREATE MATERIALIZED VIEW kept_costs AS TABLE costs
"""


def members_of(cluster):
    """They are found by their locks, since `status` would wait for those that are starting."""
    files = [path.stat() for path in cluster.folder.glob("run/*.lock")]
    locks = {f"{os.major(one.st_dev):02x}:{os.minor(one.st_dev):02x}:{one.st_ino}" for one in files}
    held = (line.split() for line in Path("/proc/locks").read_text().splitlines())
    return [int(fields[4]) for fields in held if fields[5] in locks]


def freeze(pid):
    """Yields it and its descendants, none of which can then start another."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
        yield pid
        for child in list(children_of(pid)):
            yield from freeze(child)


def kill_everything(cluster, *commands):
    while pids := {pid for root in [*commands, *members_of(cluster)] for pid in freeze(root)}:
        have_ended = watch(*pids)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_until(have_ended)
        commands = ()


def kill_starts_until_one_ends(cluster, chance):
    """Each lasts longer than the one before, so that the kills meet its different steps."""
    seconds = 0.1
    while True:
        with cluster.spawn("up") as start:
            with contextlib.suppress(subprocess.TimeoutExpired):
                assert start.wait(seconds) == 0, start.stderr.read()
                return
            kill_everything(cluster, start.pid)
        seconds *= chance.uniform(1.2, 1.8)


def read(cluster, relations):
    with cluster.connect(**ANALYST) as session:
        return {name: sorted(session.execute(f"TABLE {name}")) for name in relations}


@each_release
def test_nothing_is_lost(release, make_cluster):
    seed = int(os.environ.get("SHELLCUBE_FUZZ_SEED", 1))
    cluster = make_cluster(start=False)
    present = cluster.program
    visits = Visits(run_by(cluster, release / "bin/shellcube"), seed)
    _, mistake, _ = (visits.load(rows) for rows in (20_000, 500, 3000))
    cluster.run("user add", "analyst", "--password-stdin", input="secret")
    visits.run("grant", "--user", "analyst", "--columns", "person,site,drug,cost")
    relations = ["chosen", "costs", "chosen_drugs", "kept_costs"]
    visits.withdraw(30)
    with cluster.connect(**ANALYST) as session:
        session.execute(OWN_WORK)
        if release != EARLIER:  # It had no groups or releases.
            cluster.run("group add", "team", "analyst")
            for name in "chosen", "costs":
                session.execute("SELECT shellcube.share(%s, 'team')", [name])
                relations.append(f"team.{name}")
            visits.release("before")
    visits.retract(mistake)
    before = read(cluster, relations)
    assert all(before.values())

    cluster.down()
    cluster.program = present
    kill_starts_until_one_ends(cluster, random.Random(seed))
    wait_until(lambda: b"SCRUN002" in run_formats(cluster), 180, "the first rewritten run")
    kill_everything(cluster)
    cluster.up()

    assert read(cluster, relations) == before
    visits.check()
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        read(cluster, ["visits"])
    visits.load(1000)
    visits.check_purge()
    cluster.wait_until_healthy()
