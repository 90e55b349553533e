"""Analysts and their tables, for tests that share one cluster."""

import json

from small_table import SCHEMA

HEADER = "participant_id,region,clinic,sex,cost"


def add_analyst(cluster, name, *tables):
    """Returns a function that connects as the new user, who may read the tables."""
    password = cluster.run("user add", name).stdout.strip()
    for table in tables:
        cluster.run("grant", "--user", name, "--table", table)
    return lambda gateway=0: cluster.connect(gateway, user=name, password=password)


def add_table(cluster, table, region="north"):
    """It has two facts, both of that region, in a batch of that name."""
    cluster.create(SCHEMA.replace("visits", table))
    path = cluster.folder / f"{table}.csv"
    path.write_text(f"{HEADER}\n1,{region},c1,F,1\n2,{region},c2,M,2\n")
    cluster.load(table, region, path)


def audit_records(cluster, user):
    files = sorted(cluster.folder.glob("logs/gateway-0/audit-*.jsonl"))
    records = [json.loads(line) for path in files for line in path.read_text().splitlines()]
    return [record for record in records if record["user"] == user]
