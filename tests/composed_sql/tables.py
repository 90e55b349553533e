"""Small tables that all have the columns pid, code, day and cost, and ordinary twins of them.

A participant's facts differ in every column, so a value that comes from the wrong fact shows.
"""

import csv
import random
import re

# The type of the facts' ids, and of the analyst's. Each has tables of its own, such as text_visits.
ID_TYPES = {"bigint": "bigint", "integer": "bigint", "text": "text"}
CODES = ["a", "b", "c", "d", "e", None]
DAYS = [f"2024-01-{day:02}" for day in range(1, 10)] + [None]
COSTS = [*range(1, 10), None]
SCHEMA = """
table = "{name}"
{entity}
measures = ["cost integer"]

[dimensions]
code = ["code text"]
day = ["day date"]
{level}
"""
VIEWS = """
CREATE TEMPORARY VIEW @placed AS
  SELECT v.pid, c.code, v.day, c.cost FROM @visits v LEFT JOIN @clinics c USING (code);
CREATE TEMPORARY VIEW @pairs AS
  SELECT pid, b.code, a.day, b.cost FROM @visits a JOIN @visits b USING (pid) WHERE a.day < b.day;
CREATE TEMPORARY VIEW @guarded WITH (security_barrier) AS SELECT * FROM @visits WHERE cost <> 3;
CREATE FUNCTION pg_temp.@dearer(integer) RETURNS SETOF @visits STABLE LANGUAGE sql
  AS 'SELECT * FROM @visits WHERE cost > $1';
"""
LABS_APART = "CREATE VIEW @labs AS SELECT subject AS pid, code, day, cost FROM @labs_apart"
# A partitioned table counts as large, so its rows are supplied to their slices.
COHORT = """
CREATE TABLE @cohort (LIKE @episodes) PARTITION BY LIST (code);
CREATE TABLE @cohort_rows PARTITION OF @cohort DEFAULT;
INSERT INTO @cohort TABLE @episodes;
ANALYZE @cohort;
"""


def named(sql, id_type):
    """In `sql`, @ goes before each table's name, and @id is the type of its ids."""
    return re.sub(r"@\b", f"{id_type}_", re.sub(r"@id\b", id_type, sql))


def rows_of_tables(seed):
    """Those of the fact tables, the loaded look-up tables and the analyst's own, by name."""
    chooser = random.Random(seed)

    def rows(ids):
        columns = (chooser.sample(values, len(ids)) for values in (CODES, DAYS, COSTS))
        return list(zip(ids, *columns, strict=True))

    def of_people(counts):
        return [row for pid, count in counts.items() for row in rows([pid] * count)]

    facts = {
        "visits": of_people({1: 3, 2: 2, 3: 4, 4: 1, 5: 3, 6: 2}),
        "labs": of_people({1: 2, 3: 1, 4: 3, 6: 2, 7: 2}),
    }
    loaded = {"clinics": rows([1, 3, 8]), "mapping": of_people({2: 2, 5: 2, 8: 1})}
    own = {
        "people": rows([1, 2, 3, 5, 8]),
        "episodes": of_people({1: 2, 3: 3, 4: 1, 8: 1, None: 1}),
        "nobody": [],
    }
    return facts, loaded, own


def fill(cluster, seed, labs_apart=False):
    """With `labs_apart`, the labs' entity has another name, so that joins must borrow slices."""
    facts, loaded, own = rows_of_tables(seed)
    with cluster.connect() as session:
        session.execute("CREATE SCHEMA plain")
        for id_type, own_type in ID_TYPES.items():
            for table, rows in (facts | loaded).items():
                name = named(f"@{table}", id_type)
                if table == "labs" and labs_apart:
                    _load(cluster, f"{name}_apart", f"subject {id_type}", True, rows)
                    session.execute(named(LABS_APART, id_type))
                else:
                    _load(cluster, name, f"pid {id_type}", table in facts, rows)
                _create(session, f"plain.{name}", id_type, rows)
            for table, rows in own.items():
                _create(session, named(f"@{table}", id_type), own_type, rows)
            session.execute(named(COHORT, id_type))


def _load(cluster, name, pid, is_entity, rows):
    entity, level = (f'entity = "{pid}"', "") if is_entity else ("", f'pid = ["{pid}"]')
    cluster.create(SCHEMA.format(name=name, entity=entity, level=level))
    path = cluster.folder / f"{name}.csv"
    with path.open("w") as file:
        csv.writer(file).writerows([(pid.split()[0], "code", "day", "cost"), *rows])
    cluster.load(name, "all", path, "--no-totals")


def _create(session, name, id_type, rows):
    session.execute(f"CREATE TABLE {name} (pid {id_type}, code text, day date, cost integer)")
    with session.cursor().copy(f"COPY {name} FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    session.execute(f"ANALYZE {name}")
