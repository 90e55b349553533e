"""0.2.0 kept a table's id in its comment. One whose comment was overwritten is still read."""

from harness import BIN, EARLIER
from needs import needs_earlier
from small_table import TOTALS, fill, totals


@needs_earlier
def test_a_commented_table_is_read_after_the_upgrade(make_cluster):
    cluster = make_cluster(start=False)
    cluster.program = EARLIER / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    with fill(cluster).connect() as session:
        session.execute("COMMENT ON FOREIGN TABLE visits IS 'One row a visit'")
        session.execute("CREATE VIEW seen AS TABLE visits")
    cluster.down()
    cluster.program = BIN / "shellcube"
    cluster.up()
    assert cluster.query(TOTALS) == totals(1)
    assert cluster.query("SELECT count(*) FROM seen") == [(3000,)]
    assert cluster.query("SELECT obj_description('visits'::regclass)") == [("One row a visit",)]
