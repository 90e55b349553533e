"""Runs of an earlier format are converted as they are read, though no disk has room for that."""

from backed_up import SCHEMA
from harness import RELEASED, Cluster
from needs import needs_released
from own_network import run_scenario, run_script
from small_disks import leave_room, make_small

FACTS = 200_000


def scans_answer(folder):
    cluster = Cluster(folder / "cluster")
    present, cluster.program = cluster.program, RELEASED / "bin/shellcube"
    try:
        cluster.up("--nodes", 3, "--disks", 1)
        cluster.create(SCHEMA.format("t"))
        facts = folder / "t.csv"
        facts.write_text("id,d,n\n" + "".join(f"{i},a,2\n" for i in range(FACTS)))
        cluster.load("t", "first", facts)
        disks = [disk for node in range(3) for disk in cluster.paths(f"node-{node}")]
        cluster.down()
        make_small(disks, folder, 64)
        leave_room(disks, 0)
        cluster.program = present
        cluster.up()
        for added in range(3):
            answer = cluster.query(f"SELECT count(DISTINCT id), sum(id * n + {added}) FROM t")
            assert answer == [(FACTS, FACTS * (FACTS - 1 + added))]
    finally:
        cluster.down()


@needs_released
def test_scans_answer_after_an_upgrade_on_full_disks(tmp_path, capfd):
    assert run_script(__file__, tmp_path) == 0, capfd.readouterr().err


if __name__ == "__main__":
    run_scenario(scans_answer)
