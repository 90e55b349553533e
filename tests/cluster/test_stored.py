"""Clusters and backups that earlier releases wrote must still open, and take new batches."""

import contextlib
import re
import socket
import tarfile
import tomllib

import duckdb
import psycopg
import pytest
from test_frozen_copies import wait_for_migration

from backed_up import contents
from derived import on_nodes
from harness import ROOT, wait_until

ARCHIVES = sorted((ROOT / "tests/stored").glob("*.tar.xz"))
QUERIES = [
    "SELECT * FROM visits",
    "SELECT region, count(*), sum(cost), min(minutes), sum(lab) FROM visits GROUP BY 1",
    "SELECT sex, count(DISTINCT participant_id) FROM visits WHERE smoker GROUP BY 1",
    "SELECT visit_year, clinic, max(visit_date) FROM visits WHERE site < 5 GROUP BY CUBE (1, 2)",
]
TRIAL_QUERIES = [
    "SELECT subject, arm, dose, centre, score, weight FROM trial",
    "SELECT arm, count(*), sum(score), sum(weight), count(weight) FROM trial GROUP BY 1",
    "SELECT centre, dose, count(DISTINCT subject) FROM trial GROUP BY ROLLUP (1, 2)",
]
DOSE_QUERIES = [
    "SELECT * FROM doses",
    "SELECT drug, ward, count(DISTINCT patient) FROM doses GROUP BY 1, 2",
    "SELECT ward, count(*), sum(amount), max(given) FROM doses GROUP BY 1",
    "SELECT * FROM south.dosed",
]
SAVED_QUERIES = [
    "SELECT * FROM saver.totals",
    "SELECT * FROM saver.kinds",
    "SELECT * FROM saver.by_kind",
    "SELECT * FROM wards_marts.stays",
    "SELECT * FROM wards.chosen",
]


def has_saved(folder):
    """Analysts' tables and an encrypted backup, since 0.5.0."""
    return (folder / "encrypted").exists()


def has_doses(folder):
    """Since 0.4.0."""
    return (folder / "given.csv").exists()


def has_trial(folder):
    """The first archive has only `visits`."""
    return (folder / "enrolled.csv").exists()


def compare(ask, oracle, queries):
    for sql in queries:
        assert sorted(ask(sql), key=repr) == sorted(oracle.sql(sql).fetchall(), key=repr)


def check_trial(cluster, folder):
    oracle = duckdb.connect()
    oracle.execute(
        "CREATE TABLE trial AS FROM read_csv(?, union_by_name = true) WHERE subject <> 'S-7'",
        [[str(folder / "enrolled.csv"), str(folder / "followed.csv")]],
    )
    oracle.execute("ALTER TABLE trial ALTER score TYPE decimal(18, 0)")
    compare(cluster.query, oracle, TRIAL_QUERIES)
    assert "Path: cube" in str(cluster.query(f"EXPLAIN {TRIAL_QUERIES[1]}"))
    group = "; as one of south: nothing" if (folder / "has-release").exists() else ""
    saver = "saver: nothing; as one of wards: doses\n" * has_saved(folder)
    users = f"analyst: visits (sex), trial{group}\n{saver}visitor (external): nothing\n"
    assert cluster.run("user list").stdout == users


def check_doses(cluster, folder):
    oracle = duckdb.connect()
    for batch in "given", "corrected":
        oracle.read_csv(folder / f"{batch}.csv").create(batch)
    oracle.execute("""
        CREATE TABLE doses AS FROM corrected UNION ALL
          SELECT * EXCLUDE note FROM given ANTI JOIN corrected USING (patient, drug)
          WHERE NOT (room = 'A' AND drug = 'drug 1');
        CREATE SCHEMA south;
        CREATE TABLE south.dosed AS SELECT patient FROM doses WHERE amount > 990""")
    compare(cluster.query, oracle, DOSE_QUERIES)
    if has_saved(folder):
        check_saved(cluster, oracle)


def check_saved(cluster, oracle):
    oracle.execute("""
        CREATE SCHEMA saver;
        CREATE SCHEMA wards;
        CREATE SCHEMA wards_marts;
        CREATE VIEW saver.totals AS SELECT patient, coalesce(drug, 'any') AS drug,
          max(amount) AS most FROM doses GROUP BY patient, ROLLUP (doses.drug);
        CREATE VIEW saver.kinds (id, drug, kind) AS
          VALUES (1, 'drug 0', 'old'), (2, 'drug 1', 'löst'), (3, 'drug 2', 'new');
        CREATE VIEW saver.by_kind AS
          SELECT kind, max(most) // 100 FROM saver.totals JOIN saver.kinds USING (drug) GROUP BY 1;
        CREATE VIEW wards_marts.stays AS SELECT DISTINCT patient, ward FROM doses;
        CREATE VIEW wards.chosen AS SELECT DISTINCT patient FROM doses WHERE amount < 20""")
    with cluster.connect(user="saver", password="stored") as saver:
        compare(lambda sql: saver.execute(sql).fetchall(), oracle, SAVED_QUERIES)
        assert on_nodes(saver) == {"totals", "stays"}


def check_release_and_policy(cluster, folder, oracle):
    """The release keeps the batch that was retracted, and the analyst sees one region."""
    files = [str(folder / f"{batch}.csv") for batch in ("history", "bad", "night")]
    count = "SELECT count(*) FROM read_csv(?) WHERE participant_id <> 1000003"
    with cluster.connect(options="-c shellcube.release=first") as released:
        actual = released.execute("SELECT count(*) FROM visits").fetchall()
    assert actual == oracle.execute(count, [files]).fetchall()
    with cluster.connect(user="analyst", password="stored") as analyst:
        actual = analyst.execute("SELECT count(sex) FROM visits").fetchall()
    assert actual == oracle.sql("SELECT count(*) FROM visits WHERE region = 'South'").fetchall()


def check_answers(cluster, folder, batches):
    files = [str(folder / f"{batch}.csv") for batch in batches]
    oracle = duckdb.connect()
    oracle.execute(
        "CREATE TABLE visits AS FROM read_csv(?, types = {'cost': 'decimal(12,2)'})"
        " WHERE participant_id <> 1000003",
        [files],
    )
    compare(cluster.query, oracle, QUERIES)
    if has_trial(folder):
        check_trial(cluster, folder)
    if has_doses(folder):
        check_doses(cluster, folder)
    if (folder / "has-release").exists():
        check_release_and_policy(cluster, folder, oracle)


def run_formats(cluster):
    formats = set()
    for path in cluster.folder.rglob("files-v1/*"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            formats.add(file.read(8))
    return {magic for magic in formats if magic.startswith(b"SCRUN")}


@pytest.fixture
def sole_use():
    """A stored cluster's ports are fixed, so test runs on one machine take turns."""
    with socket.socket(socket.AF_UNIX) as token:

        def take():
            try:
                token.bind("\0shellcube-stored-cluster")
            except OSError:
                return False
            return True

        wait_until(take, timeout=600)
        yield


def unpack(archive, cluster, host=None):
    """Starts the stored cluster, or with a host, a copy of it there."""
    with tarfile.open(archive) as files:
        files.extractall(cluster.folder.parent, filter="data")
    settings = cluster.folder / "cluster.toml"
    own = tomllib.loads(settings.read_text())["member"][0]["host"]
    settings.write_text(settings.read_text().replace(own, host or own))
    cluster.run("renew")
    (cluster.folder / "credentials/password").write_text("new")
    if host:
        cluster.run("reset-catalog")
    cluster.run("start", "--host", host or own)
    cluster.wait_until_healthy()
    return cluster


def test_a_copy_leaves_an_earlier_releases_backups_alone(sole_use, make_cluster):
    copy = unpack(ROOT / "tests/stored/0.3.1.tar.xz", make_cluster(start=False), "127.83.1.2")
    folder = copy.folder.parent / "backup"
    saved = contents(folder)
    copy.run("drop", "--table", "visits")
    for _ in range(2):
        assert "another copy" in copy.refusal("backup", "--to", folder, "--keep", 1)
        copy.run("node add", "--name", "node-0", "node-1", "node-2")
    assert contents(folder) == saved


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_stored_cluster_opens(archive, sole_use, make_cluster):
    cluster = unpack(archive, make_cluster(start=False))
    top = cluster.folder.parent
    assert cluster.status()["epoch"] == (12 if has_doses(top) else 8 if has_trial(top) else 5)
    check_answers(cluster, top, ["history", "night"])
    has_frozen_copy = archive.name.startswith("0.3.")
    if has_frozen_copy:
        wait_for_migration(cluster)

    with cluster.connect(user="analyst", password="stored") as analyst:
        assert analyst.execute("SELECT count(DISTINCT sex) FROM visits").fetchone() == (2,)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            analyst.execute("SELECT sum(cost) FROM visits")

    assert cluster.load("visits", "night", top / "night.csv") == 3
    trimmed = "--table", "visits", "--batch", "night", "--trim", top / "night.csv"
    assert "--replace" in cluster.refusal("load", *trimmed)
    again = ["--table", "visits", "--batch", "again", top / "history.csv"]
    assert re.search("already loaded, (as|in) batch 'history'", cluster.refusal("load", *again))
    again.append("--again")
    assert "withdrawn" in cluster.refusal("load", *again)
    cluster.run("load", *again, "--skip-withdrawn")
    check_answers(cluster, top, ["history", "night", "history"])

    restored = make_cluster(nodes=4)
    restored.run("restore", "--from", top / "backup")
    restored.run("user confirm")
    check_answers(restored, top, ["history", "night"])

    if archive.name.startswith("0.3.1"):
        wait_until(lambda: run_formats(cluster) == {b"SCRUN002"}, timeout=120)
        check_answers(cluster, top, ["history", "night", "history"])
    if has_frozen_copy:
        wait_for_migration(restored)
        check_answers(restored, top, ["history", "night"])
    adoption = ["--adopt-folder"] * archive.name.startswith(("0.1.", "0.2.", "0.3."))
    cluster.run("backup", "--to", top / "backup", "--keep", 1, *adoption)


def test_a_stored_encrypted_backup_opens_and_withdrawals_reach_its_saved_tables(make_cluster):
    cluster = make_cluster()
    top = cluster.folder.parent / "stored"
    with tarfile.open(ROOT / "tests/stored/0.5.0.tar.xz") as files:
        files.extractall(top, filter="data")
    cluster.run("restore", "--from", top / "encrypted", "--key-file", top / "passphrase")
    cluster.run("user confirm")
    check_answers(cluster, top, ["history", "night"])

    with cluster.connect(user="saver", password="stored") as saver:
        tables = "saver.totals", "wards_marts.stays", "wards.chosen"

        def patients():
            return [set(saver.execute(f"SELECT patient FROM {table}")) for table in tables]

        before = patients()
        gone = max(set.intersection(*before))
        cluster.run("withdraw", "--table", "doses", *gone)
        assert patients() == [found - {gone} for found in before]
