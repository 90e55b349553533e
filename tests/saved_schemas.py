"""Compares what two gateways have in an analyst's schema."""

import itertools
import subprocess

import psycopg

from analysts import add_analyst
from small_table import fill

NUMBERS = itertools.count()


def two_gateways(make):
    return fill(make(nodes=3, disks=1, gateways=2))


def new_analyst(cluster, *tables):
    """Returns the name, and a function that connects to a gateway."""
    name = f"ana{next(NUMBERS)}"
    return name, add_analyst(cluster, name, *tables)


def dump(cluster, schema, gateway):
    """pg_dump's lines. Rows may come in any order, and so may the grants of one object."""
    done = subprocess.run(
        ["pg_dump", "--restrict-key=same", "--schema", schema, cluster.url(gateway)],
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr
    return sorted(line for line in done.stdout.splitlines() if line and not line.startswith("--"))


def outcome(session, sql):
    """Its rows, or the error's SQLSTATE."""
    try:
        cursor = session.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else None


def replace_gateway(cluster, gateway):
    name = f"gateway-{gateway}"
    cluster.kill(name)
    cluster.wipe(name)
    cluster.start(name)
