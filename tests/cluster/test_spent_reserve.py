"""A long withdrawal should need no free space, however many tables have those participants."""

import pytest
from test_long_lists_of_withdrawn import SCHEMA, fill_disks, write_ids

from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks


def on_full_disks(folder):
    with cluster_on_small_disks(folder, 80) as (cluster, disks):
        facts = cluster.folder / "t.csv"
        facts.write_text("pid,s,n\n" + "".join(f"N{i},a,1\n" for i in range(100_001)))
        for table in "tuvwxy":
            cluster.create(SCHEMA.replace('"t"', f'"{table}"'))
            cluster.load(table, "first", facts)
        fill_disks(cluster, disks, 1)
        cluster.run("withdraw", "--table", "t", "--file", write_ids(cluster, "N"), "--timeout", 20)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="error: cannot withdraw from"),
    reason="journal/bugs/long-withdrawal-on-full-disks.md",
)
def test_six_tables_lose_100000_participants(tmp_path, capfd):
    assert run_script(__file__, tmp_path) == 0, capfd.readouterr().err


if __name__ == "__main__":
    run_scenario(on_full_disks)
