"""A release's drop spoils a round of the purge that a backup is finishing."""

from test_backups_after_upgrades import LEAVER, SCHEMA
from test_lost_disks import CONTROLLERS

from tapped_catalog import puts_of, tapped


def test_the_backup_repeats_the_round(make_cluster, tmp_path):
    def load(batch, pid):
        (facts := tmp_path / "facts.csv").write_text(f"pid,s,n\n{pid},a,1\n")
        cluster.load("t", batch, facts)

    def is_backed_up(pid):
        return any(pid.encode() in file.read_bytes() for file in saved.glob("*/*"))

    def drop_ahead_of_a_commit(request):
        nonlocal passing
        if any(key.endswith("/cluster/root") for key in puts_of(request)):
            passing -= 1
            if passing == -1:
                cluster.run("release drop", f"r{spoilt}")

    cluster, saved = make_cluster(start=False), tmp_path / "saved"
    with tapped(cluster, tmp_path, ["node,gateway", "node", "node"]) as tap:
        cluster.create(SCHEMA)
        load("first", "other")
        cluster.kill(*CONTROLLERS)  # So that the backup does the whole purge.
        for spoilt in range(2):
            load(f"leaves{spoilt}", leaver := f"{LEAVER}{spoilt}")
            load(f"kept{spoilt}", f"other{spoilt}")
            cluster.run("release create", f"r{spoilt}")
            cluster.run("retract", "--table", "t", "--batch", f"kept{spoilt}")
            cluster.run("backup", "--to", saved, "--keep", 1)
            assert is_backed_up(leaver)
            cluster.run("withdraw", "--table", "t", leaver)
            passing, tap.before_request = spoilt, drop_ahead_of_a_commit
            cluster.run("backup", "--to", saved, "--keep", 1)
            assert passing < 0 and not is_backed_up(leaver)
