"""`purged` is true only when no file has the withdrawn, and `status` says what holds it up."""

import contextlib

import pyarrow as pa
import pytest

from analysts import add_analyst
from backed_up import load
from explorer.site import exploring
from explorer.test_server import Client
from harness import wait_until

SCHEMA = """table = "{}"
entity = "pid text"
measures = ["kg integer"]
[dimensions]
place = ["region text", "clinic text"]
illness = ["dx text"]"""
LEAVER = "ZQLEAVER"
LABELS = "ZQISLE", "ZQFIRSTDX", "ZQMENDEDDX", "ZQLABDX", "ZQREFUSEDDX"
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=2, gateways=2)
    load(cluster, "plain", "one", *range(9))
    return cluster


def await_purge(cluster):
    wait_until(lambda: cluster.status()["purged"], 180)


def unpacked(data):
    """The bytes, and those of each Zstandard frame among them."""
    yield data
    at = -1
    while (at := data.find(ZSTD_MAGIC, at + 1)) >= 0:
        stream = pa.CompressedInputStream(pa.BufferReader(data[at : at + (1 << 20)]), "zstd")
        plain = bytearray()
        with contextlib.suppress(OSError):
            while byte := stream.read(1):
                plain += byte
        yield plain


def traces(cluster):
    """For each word, the members whose files have it."""
    found = {}
    for file in cluster.folder.rglob("*"):
        # The operator's own commands, which a restore may need repeated.
        if file.name == "changes.jsonl":
            continue
        with contextlib.suppress(FileNotFoundError):
            for data in unpacked(file.read_bytes() if file.is_file() else b""):
                for word in LEAVER, *LABELS:
                    if word.encode() in data:
                        found.setdefault(word, set()).add(str(file.relative_to(cluster.folder)))
    return found


def test_no_file_has_a_participant_after_every_kind_of_use(cluster, tmp_path):
    def load_rows(table, batch, rows, *options, check=True):
        (path := tmp_path / f"{batch}.csv").write_text(
            "\n".join(["pid,region,clinic,dx,kg", *rows])
        )
        return cluster.run("load", "--table", table, "--batch", batch, path, *options, check=check)

    others = [f"P{n % 300},r{n % 3},c{n % 9},d{n % 7},{n}" for n in range(3000)]
    for table, dx in ("visits", "ZQFIRSTDX"), ("labs", "ZQLABDX"):
        cluster.create(SCHEMA.format(table))
        load_rows(table, table, [*others, f"{LEAVER},r1,ZQISLE,{dx},70"])
    cluster.run("release create", "paper")
    load_rows("visits", "fix", [f"{LEAVER},r1,ZQISLE,ZQMENDEDDX,71"], "--replace-by", "clinic")
    refused = [f"{LEAVER},r1,ZQISLE,ZQREFUSEDDX,1", "P1,r1,c1,d1,heavy"]
    assert load_rows("visits", "bad", refused, check=False).returncode == 1
    cluster.run("retract", "--table", "labs", "--where", "region = 'r1'")
    password = cluster.run("user add", "ana").stdout.strip()
    guest = add_analyst(cluster, "guest", "visits")
    cluster.run("policy add", "p", "--user", "guest", "--table", "visits", "--where", "region=r1")
    cluster.run("group add", "team", "ana")
    for table in "visits", "labs":
        cluster.run("grant", "--group", "team", "--table", table)
    statements = [
        "SELECT clinic, dx, count(DISTINCT pid), sum(kg) FROM public.visits GROUP BY ROLLUP (1, 2)",
        "SELECT pid, lag(dx) OVER (PARTITION BY pid ORDER BY kg) FROM visits ORDER BY 1, 2",
        "SELECT max(lower(v.dx)), max(l.dx) FROM visits v LEFT JOIN labs l USING (pid)",
        "SELECT dx, count(*) FROM visits JOIN team.cohort USING (pid, dx) GROUP BY 1",
        "SELECT * FROM shellcube.find_members('visits', 'zq')",
        "TABLE shellcube.members",
        "TABLE team.heavy",
    ]
    with contextlib.ExitStack() as stack:
        sessions = [
            stack.enter_context(cluster.connect(gateway, user="ana", password=password))
            for gateway in range(2)
        ]
        sessions[0].execute("""
            CREATE TEMP TABLE cohort AS SELECT DISTINCT pid, dx FROM visits;
            SELECT shellcube.share('cohort', 'team', ids => '{"pid": "visits"}');
            DROP TABLE cohort;
            CREATE VIEW heavy AS SELECT pid, clinic FROM visits WHERE kg > 69;
            SELECT shellcube.share('heavy', 'team')""")
        wait_until(lambda: sessions[1].execute("SELECT to_regclass('team.heavy')").fetchone()[0])
        for gateway, session in enumerate(sessions):
            for release in "paper", "":
                session.execute(f"SET shellcube.release = '{release}'")
                for statement in statements:
                    assert session.execute(statement, prepare=True).fetchall()
            with cluster.connect(gateway) as admin:
                admin.execute("ANALYZE team.cohort")
                admin.execute("CHECKPOINT")
        stack.enter_context(guest()).execute(statements[0])
        client = Client(stack.enter_context(exploring("--cluster", cluster.folder)))
        client.post("sign-in", {"user": "ana", "password": password})
        assert "ZQISLE" in str(client.run(statements[0], statements[4]))
        cluster.run("optimize", "--table", "visits")
        cluster.run("export", "--table", "visits", "--to", tmp_path / "visits.parquet")
        cluster.run("backup", "--to", cluster.folder / "backup")

        before = traces(cluster)
        assert before.keys() >= {LEAVER, *LABELS[:-1]}
        for place in "node-", "gateway-0", "gateway-1", "backup/files", "backup/epochs":
            assert any(place in file for file in before[LEAVER]), place
        cluster.run("withdraw", "--table", "visits", LEAVER)
        cluster.run("backup", "--to", cluster.folder / "backup", "--keep", 1)
        await_purge(cluster)
        assert traces(cluster) == {}


def test_it_waits_for_a_shared_table_that_is_set_aside(cluster, tmp_path):
    cluster.run("group add", "donors")
    with cluster.connect() as session:
        session.execute(f"""
            CREATE TEMP TABLE gifts AS SELECT reverse('{LEAVER[::-1]}') AS donor;
            SELECT shellcube.share('gifts', 'donors', ids => '{{}}')""")
    cluster.create(SCHEMA.format("samples").replace("pid", "donor"))
    ends = sum(cluster.log(f"controller-{n}").count("are purged") for n in range(3))
    cluster.run("withdraw", "--table", "samples", "--allow-unknown", LEAVER)
    try:
        wait_until(
            lambda: (
                sum(cluster.log(f"controller-{n}").count("are purged") for n in range(3)) > ends
            ),
            180,
        )
        assert "purging shared donors.gifts" in cluster.run("status").stdout
        assert not cluster.status()["purged"] and LEAVER in traces(cluster)
        assert "gifts is set aside" in cluster.refusal("backup", "--to", tmp_path, "--keep", 1)
    finally:
        cluster.query("SELECT shellcube.unshare('gifts', 'donors')")
    cluster.run("backup", "--to", tmp_path, "--keep", 1)
    assert not any(b"gifts" in path.read_bytes() for path in tmp_path.glob("epochs/*"))
    await_purge(cluster)
    assert LEAVER not in traces(cluster)


def test_a_purge_that_is_held_up_is_not_healthy(cluster):
    with cluster.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (epoch,) = session.execute("SELECT shellcube.epoch() FROM plain").fetchone()
        cluster.run("withdraw", "--table", "plain", 1)
        problem = f"the purge of epoch {epoch} is held up, since a transaction"
        wait_until(lambda: problem in str(cluster.status()["problems"]), 120)
        assert f"gateway-0/{session.info.backend_pid}" in cluster.run("status").stdout
        assert problem in cluster.refusal("status", "--check")
    await_purge(cluster)
    cluster.wait_until_healthy()


def test_a_disk_that_is_out_of_use_is_not_purged(cluster):
    cluster.run("withdraw", "--table", "plain", 2)
    await_purge(cluster)
    disk = cluster.paths("node-0")[1]
    (mark := disk / "owner-of-another-cluster").touch()
    try:
        wait_until(lambda: "out of use" in str(cluster.status()["problems"]))
        assert not cluster.status()["purged"]
        assert f"purging {disk} on node-0 (it is out of use)" in cluster.run("status").stdout
    finally:
        mark.unlink()
    await_purge(cluster)


def test_it_names_a_writer_that_it_waits_for_and_waits_for_no_later_one(cluster):
    with cluster.connect() as first, cluster.connect() as later:
        first.execute("BEGIN; CREATE TABLE first AS SELECT 1")
        cluster.run("withdraw", "--table", "plain", 3)
        [session] = wait_until(lambda: cluster.status()["holding_up_purge"], 120)
        assert session["pid"] == first.info.backend_pid
        first.execute("ROLLBACK")
        await_purge(cluster)

        first.execute("BEGIN; CREATE TABLE first AS SELECT 1")
        # With no facts, its purge has one step.
        cluster.run("withdraw", "--table", "plain", "--allow-unknown", 99)
        wait_until(lambda: cluster.status()["holding_up_purge"], 120)
        later.execute("BEGIN; CREATE TABLE later AS SELECT 1")
        first.execute("ROLLBACK")
        await_purge(cluster)
        later.execute("COMMIT")
        assert later.execute("TABLE later").fetchall() == [(1,)]
