"""For the tests of tables that analysts make from facts."""

import itertools

from analysts import add_analyst

NUMBERS = itertools.count()
EPISODES = """SELECT participant_id, region, sum(cost) AS cost, count(*) AS visits
              FROM visits GROUP BY 1, 2"""


def new_analyst(cluster, *tables):
    """Gives a function that connects as a new user who may read the tables, with its `name`."""
    name = f"analyst_{next(NUMBERS)}"
    connect = add_analyst(cluster, name, *tables)
    connect.name = name
    return connect


def rows(session, sql):
    return session.execute(sql).fetchall()


def value(session, sql):
    return session.execute(sql).fetchone()[0]


def on_nodes(session):
    """The user's derived tables, as the cluster has them."""
    return {name for (name,) in rows(session, "SELECT table_name FROM shellcube.derived_tables")}
