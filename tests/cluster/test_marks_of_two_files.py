"""One Parquet file's decimal point proves nothing about another file that has a decimal comma."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from drawn_tables import declare


@pytest.mark.parametrize("other", ["2", "1.5"], ids=["control", "point"])
def test_a_german_files_thousands_are_not_read_as_a_fraction(shared_cluster, tmp_path, other):
    cluster, table = shared_cluster, f"t{len(other)}"
    declare(cluster, table, "id bigint", ["cost numeric(9,2)", "steps integer"], ["site text"])
    for site, cost, steps in ("de", "1.234,50", "12.000"), ("us", other, "7"):
        columns = {"id": [1], "site": [site], "cost": [cost], "steps": [steps]}
        pq.write_table(pa.table(columns), tmp_path / f"{site}.parquet")
    files = sorted(tmp_path.glob("*.parquet"))
    cluster.run("load", "--table", table, "--batch", "a", *files, check=False)
    assert cluster.query(f"SELECT steps FROM {table} WHERE site = 'de'") in ([], [(12000,)])
