"""Tables whose facts DuckDB draws from their row numbers, and answers for."""

import duckdb


def declare(cluster, table, entity, measures=(), levels=(), more=""):
    """Each column is given with its type, and each level is a dimension of its own."""
    dimensions = "".join(f'{level.split()[0]} = ["{level}"]\n' for level in levels)
    cluster.create(
        f'table = "{table}"\nentity = "{entity}"\nmeasures = {list(measures)}\n{more}\n'
        f"[dimensions]\n{dimensions}"
    )


def draw(cluster, table, rows, columns, batch="first"):
    """Loads `columns`, which are SQL over `i`. Returns a DuckDB whose `table` is that batch."""
    path = cluster.folder.parent / f"{table}-{batch}.parquet"
    oracle = duckdb.connect(config={"threads": 2})
    oracle.execute(f"CREATE TABLE {table} AS SELECT {columns} FROM range({rows}) drawn(i)")
    oracle.execute(f"COPY {table} TO '{path}'")
    cluster.load(table, batch, path)
    path.unlink()
    return oracle
