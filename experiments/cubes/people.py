"""Two ways to count participants from cells: sums of flags, and counts kept for each slice.

    python experiments/cubes/people.py HISTORY_FOLDER NIGHT_FOLDER SLICES

The folders are shellcube-generate's. It prints each design's cells and what the night changes, and
checks their answers after the night against count(DISTINCT).
"""

import sys

import duckdb

# The levels of a visit, and those that never change for a participant.
FORMS = [
    ("region", "sex"),
    ("region, care_setting", "sex, birth_decade"),
    ("drug_class, diagnosis_chapter", "sex"),
    ("clinic, drug_class", "ancestry_group"),
]
SINCE = 2021

history, night, slices = sys.argv[1:]
db = duckdb.connect(config={"threads": 1})
db.execute(f"""CREATE VIEW after AS SELECT *, hash(participant_id) % {slices} AS slice FROM (
    SELECT *, false AS is_new FROM '{history}/*.parquet'
    UNION ALL SELECT *, true FROM '{night}/*.parquet');
  CREATE VIEW before AS FROM after WHERE NOT is_new;
  CREATE TABLE touched AS SELECT DISTINCT participant_id FROM after WHERE is_new""")


def count(source):
    return db.execute(f"SELECT count(*) FROM {source}").fetchone()[0]


def last_visits(facts, keys):
    """Each participant counts in the year of their last visit with those members."""
    return f"""SELECT slice, {keys}, year, count(*) AS people FROM (
        SELECT slice, participant_id, {keys}, max(visit_year) AS year FROM {facts} GROUP BY ALL)
      GROUP BY ALL"""


def since(cells, keys, people="sum(people)", year="year"):
    sql = f"SELECT {keys}, {people} AS n FROM {cells} WHERE {year} >= {SINCE}"
    return db.execute(f"{sql} GROUP BY ALL HAVING n > 0 ORDER BY ALL").fetchall()


OF_TOUCHED = "SEMI JOIN touched USING (participant_id)"
everyone = count("(SELECT DISTINCT participant_id FROM after)")
print(f"the night touches {count('touched') / everyone:.0%} of the participants,", end=" ")
print(f"who have {count(f'before {OF_TOUCHED}') / count('before'):.0%} of the earlier facts")
for of_visits, of_people in FORMS:
    keys = f"{of_visits}, {of_people}"
    db.execute(f"""CREATE OR REPLACE TABLE by_slice AS {last_visits("after", keys)};
      CREATE OR REPLACE TABLE delta AS SELECT {keys}, year, sum(people) AS people FROM (
        {last_visits(f"after {OF_TOUCHED}", keys)} UNION ALL
        SELECT * REPLACE (-people AS people) FROM ({last_visits(f"before {OF_TOUCHED}", keys)}))
        GROUP BY ALL HAVING sum(people) <> 0;
      CREATE OR REPLACE TABLE sums AS SELECT {keys}, year, sum(people) AS people FROM (
        FROM delta UNION ALL BY NAME {last_visits("before", keys)}) GROUP BY ALL""")
    exact = since("after", of_visits, "count(DISTINCT participant_id)", "visit_year")
    assert since("sums", of_visits) == since("by_slice", of_visits) == exact
    pairs = count(f"(SELECT DISTINCT participant_id, {of_visits} FROM after)")
    print(
        f"{keys}: {count('sums')} cells of sums, of which the night changes {count('delta')};",
        f"{count('by_slice') // int(slices)} cells in each slice;",
        f"{pairs / count('after'):.2f} last visits for each fact",
    )
