"""After an upgrade, `backup --keep` succeeds only if the folder has nothing that was removed."""

import pytest
from test_backup_folder import run_by
from test_controller import CATALOG
from test_lost_disks import nodes

from harness import LATEST, RELEASED, wait_until
from needs import needs_latest, needs_released

LEAVER = "zqleaver8841x"
SCHEMA = 'table = "t"\nentity = "pid text"\nmeasures = ["n integer"]\n[dimensions]\ns = ["s text"]'


def start(cluster, release):
    run_by(cluster, release / "bin/shellcube")
    cluster.run("group add", "g")


def load_two_people(cluster):
    cluster.create(SCHEMA)
    for batch, pid in ("stays", "other"), ("leaves", LEAVER):
        (facts := cluster.folder / f"{batch}.csv").write_text(f"pid,s,n\n{pid},a,1\n")
        cluster.load("t", batch, facts)


def share(cluster, column, options=""):
    with cluster.connect() as session:
        session.execute(f"""
            CREATE TEMP TABLE gifts AS SELECT reverse('{LEAVER[::-1]}') AS {column};
            SELECT shellcube.share('gifts', 'g'{options})""")


def has_leaver(folder):
    return any(LEAVER.encode() in file.read_bytes() for file in folder.glob("*/*"))


@needs_latest
@pytest.mark.parametrize("holder", ["shared table", "release"])
def test_the_earlier_backup_of_the_epoch_goes(make_cluster, tmp_path, holder):
    cluster = make_cluster(start=False)
    present = cluster.program
    start(cluster, LATEST)
    if holder == "release":
        load_two_people(cluster)
        cluster.run("release create", "r")
        cluster.run("retract", "--table", "t", "--batch", "leaves")
    else:
        share(cluster, "pid", ", ids => '{}'")
        load_two_people(cluster)
        cluster.run("withdraw", "--table", "t", LEAVER)
    cluster.run("backup", "--to", tmp_path)
    run_by(cluster, present)
    assert has_leaver(tmp_path)
    if holder == "release":
        cluster.run("release drop", "r")
    else:
        cluster.query("SELECT shellcube.unshare('gifts', 'g')")
    wait_until(lambda: cluster.status()["purged"], 180)
    cluster.run("backup", "--to", tmp_path, "--keep", 1)
    assert not has_leaver(tmp_path)


@needs_released
def test_a_backup_does_not_pass_a_table_that_awaits_its_review(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    present = cluster.program
    start(cluster, RELEASED)
    load_two_people(cluster)
    share(cluster, "who")
    cluster.run("withdraw", "--table", "t", LEAVER)
    cluster.down()
    cluster.program = present
    # Without the controllers, which would review it within seconds.
    cluster.start(*CATALOG, *nodes(0, 1, 2), "gateway-0")
    assert "gifts is set aside" in cluster.refusal("backup", "--to", tmp_path, "--keep", 1)


@needs_latest
def test_the_earlier_backup_stays_if_a_dropped_release_kept_nothing(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    present = cluster.program
    start(cluster, LATEST)
    load_two_people(cluster)
    cluster.run("release create", "r")
    cluster.create(SCHEMA.replace('"t"', '"u"'))
    epoch = cluster.load("u", "later", cluster.folder / "stays.csv")
    cluster.run("backup", "--to", tmp_path)
    run_by(cluster, present)
    cluster.run("release drop", "r")
    cluster.run("backup", "--to", tmp_path, "--keep", 1)
    assert (tmp_path / "epochs" / str(epoch)).exists()
