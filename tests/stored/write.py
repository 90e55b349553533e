"""Adds VERSION.tar.xz: a stopped cluster, its backups and input, which later versions must open.

Run it once for each release: PYTHONPATH=tests python tests/stored/write.py [SUFFIX]
"""

import csv
import itertools
import random
import subprocess
import sys
import tarfile
import tempfile
from datetime import date, datetime, timedelta
from pathlib import Path

from harness import BIN, Cluster, wait_until

# A cluster's addresses are part of its data, so it has a loopback address to itself.
HOST = "127.83.1.1"

SCHEMA = """
table = "visits"
entity = "participant_id bigint"
measures = ["cost numeric(12,2)", "minutes integer", "lab double precision"]

[dimensions]
geography = ["region text", "clinic text", "site integer"]
time = ["visit_year integer", "visit_date date"]
sex = ["sex text"]
smoker = ["smoker boolean"]
"""
TRIAL = """
table = "trial"
entity = "subject text"
measures = ["score bigint"]
groups = [["arm"]]

[dimensions]
arm = ["arm text"]
"""
WIDER_TRIAL = (
    TRIAL.replace('"score bigint"', '"score bigint", "weight double precision"').replace(
        '"arm text"', '"arm text", "dose integer"'
    )
    + 'centre = ["centre text"]'
)
DOSES = """
table = "doses"
entity = "patient bigint"
measures = ["amount integer", "given timestamp"]

[dimensions]
drug = ["drug text"]
ward = ["room text"]
note = ["note text"]
"""
ALTERED_DOSES = (
    DOSES.replace("integer", "bigint").replace("room", "ward").replace('note = ["note text"]', "")
)
SAVING = [
    "CREATE TABLE totals AS SELECT patient, drug, max(amount) AS most FROM doses GROUP BY 1, 2",
    "INSERT INTO totals SELECT patient, 'any', max(amount) FROM doses GROUP BY 1",
    "CREATE TABLE kinds (id serial PRIMARY KEY, drug text, kind text)",
    "INSERT INTO kinds (drug, kind) VALUES ('drug 0', 'old'), ('drug 1', 'old'), ('drug 2', 'new')",
    "UPDATE kinds SET kind = 'löst' WHERE id = 2",
    "CREATE FUNCTION hundreds(n bigint) RETURNS bigint IMMUTABLE RETURN n / 100",
    "CREATE VIEW by_kind AS"
    " SELECT kind, hundreds(max(most)) FROM totals JOIN kinds USING (drug) GROUP BY 1",
    "CREATE SCHEMA wards_marts",
    "CREATE TABLE wards_marts.stays AS SELECT DISTINCT patient, ward FROM doses",
    "CREATE TABLE wards.chosen USING heap AS SELECT DISTINCT patient FROM doses WHERE amount < 20",
]


def fact(rng):
    person, site = rng.randrange(900), int(rng.paretovariate(0.7)) % 40
    day = date(2024, 1, 1) + timedelta(rng.randrange(60) * 17)
    return {
        "participant_id": person * 1_000_003,
        "region": ["Nörth", "South", ""][site % 3],
        "clinic": f"clinic {site % 7}",
        "site": site,
        "visit_year": day.year,
        "visit_date": day,
        "sex": "FM"[person % 2],
        "smoker": rng.choice(["true", "false", "", "", ""]),
        "cost": f"{rng.randrange(-500, 90000) / 100:.2f}",
        "minutes": rng.choice([rng.randrange(240), ""]),
        "lab": rng.randrange(4000) / 8,
    }


def load(cluster, top, table, batch, facts, *options):
    with (top / f"{batch}.csv").open("w", encoding="utf-8") as file:
        writer = csv.DictWriter(file, facts[0])
        writer.writeheader()
        writer.writerows(facts)
    cluster.load(table, batch, *options, top / f"{batch}.csv")


def fill_visits(cluster, top):
    cluster.create(SCHEMA)
    rng = random.Random(1)
    for batch, rows in (("history", 12000), ("bad", 200), ("night", 800)):
        load(cluster, top, "visits", batch, [fact(rng) for _ in range(rows)])
    cluster.run("release create", "first")
    cluster.run("retract", "--table", "visits", "--batch", "bad")
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 1_000_003)
    cluster.run("user add", "analyst", "--password-stdin", input="stored")
    cluster.run("grant", "--user", "analyst", "--table", "visits", "--columns", "sex")
    cluster.run("group add", "south", "analyst")
    cluster.run("policy add south --group south --table visits --where region=South")
    (top / "has-release").touch()


def trial_fact(rng, columns):
    dose = rng.randrange(1, 4) * 10
    whole = {
        "subject": f"S-{rng.randrange(3000)}",
        "arm": rng.choice(["placebo", "active"]),
        "score": rng.randrange(-50, 1000) * 10**9,
        "dose": dose,
        "centre": rng.choice(["Zürich", "Leeds", ""]),
        "weight": rng.randrange(4000, 12000) / 64,
    }
    return dict(itertools.islice(whole.items(), columns))


def fill_trial(cluster, top):
    """A text entity, columns added after the first batch, and a cube with a delta on top."""
    rng = random.Random(2)
    cluster.create(TRIAL)
    load(cluster, top, "trial", "enrolled", [trial_fact(rng, 3) for _ in range(9000)])
    (top / "wider.toml").write_text(WIDER_TRIAL)
    cluster.run("alter", top / "wider.toml")
    cluster.run("withdraw", "--table", "trial", "--allow-unknown", "S-7")
    wait_until(lambda: cluster.status()["purged"], timeout=300)
    # They would merge the last batch's runs and deltas with the earlier ones.
    cluster.run("down", "--name", *(member["name"] for member in cluster.status()["controllers"]))
    facts = [trial_fact(rng, 6) for _ in range(300)]
    load(cluster, top, "trial", "followed", [fact for fact in facts if fact["subject"] != "S-7"])
    cluster.run("grant", "--user", "analyst", "--table", "trial")
    cluster.run("user add", "visitor", "--external")


def dose(rng, ward="ward", most=1000):
    return {
        "patient": rng.randrange(500),
        "drug": f"drug {rng.randrange(5)}",
        ward: rng.choice("ABC"),
        "amount": rng.randrange(most),
        "given": datetime(2025, 1, 1) + timedelta(minutes=rng.randrange(2000) * 131),
    }


def fill_doses(cluster, top):
    """Timestamps, a cuboid of people, and columns that are renamed, widened and dropped."""
    rng = random.Random(3)
    cluster.create(DOSES)
    facts = [dose(rng, "room") | {"note": rng.choice("xy")} for _ in range(12000)]
    load(cluster, top, "doses", "given", facts)
    (top / "altered.toml").write_text(ALTERED_DOSES)
    cluster.run("alter", top / "altered.toml", "--rename", "room=ward", "--drop", "note")
    wait_until(lambda: cluster.status()["purged"], timeout=300)
    people = "SELECT drug, ward, count(DISTINCT patient) FROM doses GROUP BY 1, 2"
    with cluster.connect(options="-c shellcube.result_cache=off") as session:

        def is_learned():
            for _ in range(50):
                session.execute(people)
            cluster.run("optimize", "--table", "doses")
            return "Path: cube" in str(session.execute(f"EXPLAIN ANALYZE {people}").fetchall())

        wait_until(is_learned)


def correct_doses(cluster, top):
    """With the controllers down, the marks stay."""
    rng = random.Random(4)
    cluster.run("retract", "--table", "doses", "--where", "ward = 'A' AND drug = 'drug 1'")
    facts = [dose(rng, most=10**12) for _ in range(40)]
    load(cluster, top, "doses", "corrected", facts, "--replace-by", "drug")
    with cluster.connect() as session:
        session.execute("CREATE TABLE dosed AS SELECT patient FROM doses WHERE amount > 990")
        session.execute("SELECT shellcube.share('dosed', 'south')")


def save_tables(cluster):
    """An analyst's schema and a team's, with tables on the nodes and ordinary ones."""
    cluster.run("user add", "saver", "--password-stdin", input="stored")
    cluster.run("group add", "wards", "saver")
    cluster.run("grant", "--group", "wards", "--table", "doses")
    with cluster.connect(user="saver", password="stored") as session:
        for statement in SAVING:
            session.execute(statement)


def without_keys(entry):
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    parts = set(Path(entry.name).parts)
    left_out = {"credentials", "logs", "gateway-0", "0.tmp", "1.tmp", "reserve"}
    return None if parts & left_out else entry


def main():
    version = subprocess.check_output([BIN / "shellcube", "--version"], text=True).strip()
    version += "".join(sys.argv[1:])
    with tempfile.TemporaryDirectory() as folder:
        top = Path(folder)
        cluster = Cluster(top / "cluster")
        (top / "hosts").write_text(f"{HOST} node node node listen={HOST}")
        cluster.run("init", top / "hosts", "--first-port", 7800, "--sql-port", 7799)
        try:
            cluster.run("start", "--host", HOST)
            fill_visits(cluster, top)
            fill_doses(cluster, top)
            fill_trial(cluster, top)
            correct_doses(cluster, top)
            save_tables(cluster)
            cluster.run("backup", "--to", top / "backup")
            (top / "passphrase").write_text("this only locks made-up facts, so it is no secret")
            cluster.run("backup", "--to", top / "encrypted", "--key-file", top / "passphrase")
        finally:
            cluster.down()
        with tarfile.open(Path(__file__).with_name(f"{version}.tar.xz"), "x:xz") as archive:
            archive.add(top, ".", filter=without_keys)


if __name__ == "__main__":
    main()
