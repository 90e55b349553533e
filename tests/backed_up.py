"""Tiny tables about the same people, for the tests of backup and restore."""

SCHEMA = (
    'table = "{}"\nentity = "id bigint"\nmeasures = ["n integer"]\n[dimensions]\nd = ["d text"]\n'
)


def facts(cluster, *people):
    path = cluster.folder / f"{'-'.join(map(str, people))[:100]}.csv"
    path.write_text("id,d,n\n" + "".join(f"{one},a,1\n" for one in people))
    return path


def load(cluster, table, batch, *people):
    """Creates the table if need be, and gives the epoch."""
    cluster.create(SCHEMA.format(table))
    return cluster.load(table, batch, facts(cluster, *people))


def people(cluster, table):
    return [one for (one,) in cluster.query(f"SELECT id FROM {table} ORDER BY 1")]


def drop(cluster, *tables):
    for table in tables:
        cluster.run("drop", "--table", table)


def contents(folder):
    return {path: path.read_bytes() for path in folder.glob("*/*")}
