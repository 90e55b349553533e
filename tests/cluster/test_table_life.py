"""Random loads, removals, releases, changes of columns, backups and restores, under kills and on
full disks. It runs in a process of its own, since it has its own mounts.
"""

import os

from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks
from table_life.life import Life

SEED = int(os.environ.get("SHELLCUBE_LIFE_SEED", "1"))
ROUNDS = int(os.environ.get("SHELLCUBE_LIFE_ROUNDS", "1"))


def scenario(folder):
    with cluster_on_small_disks(folder, mib=64) as (cluster, disks):
        Life(cluster, disks, SEED).live(ROUNDS)


def test_answers_and_files_follow_the_model(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(scenario)
