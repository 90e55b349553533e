"""A kept cohort serves only those for whom its subquery gives the same rows."""

import pytest

from joined_facts import JoinedFacts
from query_facts import metric

# It is too large to go with each request.
STAYS = """
    CREATE TYPE ward AS ENUM ('east', 'west');
    CREATE TEXT SEARCH CONFIGURATION notes (COPY = english);
    CREATE TEXT SEARCH CONFIGURATION letters (COPY = english);
    CREATE TABLE stays AS
    SELECT i::int8 person, t - (600 + i * 7919 % 240) * interval '1 hour' went_home, t came_back,
           i / 7::float8 score, (enum_range(NULL::ward))[i % 2 + 1] ward,
           (ARRAY['falls', 'fall', 'none'])[i % 3 + 1] note
    FROM generate_series(1, 20000) i,
         LATERAL (SELECT timestamptz '2023-02-20 00:00+00' + i * interval '22 min' t) s;
    ALTER TABLE stays ADD shown text GENERATED ALWAYS AS (score::text) VIRTUAL,
      ADD fell boolean GENERATED ALWAYS AS (to_tsvector('letters', note) @@ 'fall') VIRTUAL
"""
NEW_YORK = "SET TimeZone = 'America/New_York'"
CHANGES = {
    "age": ("stays WHERE age(came_back, went_home) < interval '1 month'", NEW_YORK),
    "a frame of days": (
        """(SELECT person, count(*) OVER (ORDER BY came_back RANGE interval '7 days' PRECEDING) n
            FROM stays) s WHERE n > 457""",
        NEW_YORK,
    ),
    "a zone's own abbreviation": (
        "stays WHERE went_home AT TIME ZONE 'CST' < '2023-03-01'",
        "SET TimeZone = 'Asia/Shanghai'",
    ),
    "other abbreviations": (
        "stays WHERE went_home AT TIME ZONE 'IST' < '2023-03-01'",
        "SET timezone_abbreviations = 'India'",
    ),
    "a virtual column": ("stays WHERE length(shown) > 16", "SET extra_float_digits = 0"),
    "quotes": ("stays WHERE quote_ident(note) = note", "SET quote_all_identifiers = on"),
    "an aggregate that prints labels": (
        "stays GROUP BY 1 HAVING jsonb_object_agg(ward, 1) ? 'east'",
        "ALTER TYPE ward RENAME VALUE 'east' TO 'north'",
    ),
    "text search in a virtual column": (
        "stays WHERE fell",
        "ALTER TEXT SEARCH CONFIGURATION letters ALTER MAPPING REPLACE english_stem WITH simple",
    ),
    "text search": (
        "stays WHERE to_tsvector('notes', note) @@ 'fall'",
        "ALTER TEXT SEARCH CONFIGURATION notes ALTER MAPPING REPLACE english_stem WITH simple",
    ),
}


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    facts = JoinedFacts(make_module_cluster(nodes=3, disks=1))
    facts.create("visits")
    facts.load("visits", "first", 8000)
    with facts.connect() as session:
        session.execute(STAYS)
    return facts


def checked_count(facts, session, source):
    cohort = f"SELECT person FROM {source}"
    people = set(session.execute(cohort))
    right = sum(row in people for row in facts.oracle.sql("SELECT person FROM visits").fetchall())
    [[got]] = session.execute(f"SELECT count(*) FROM visits WHERE person IN ({cohort})")
    assert got == right
    return got


@pytest.mark.parametrize(("source", "change"), CHANGES.values(), ids=CHANGES)
def test_a_cohort_follows_all_that_its_rows_depend_on(facts, source, change):
    with facts.connect() as session:
        session.execute("SET TimeZone = 'UTC'")
        before = checked_count(facts, session, source)
        session.execute(change)
        assert checked_count(facts, session, source) != before


def test_sessions_with_the_same_settings_share_a_cohort(facts):
    read = [metric(facts.cluster, "gateway-0", "supplied_bytes_total")]
    for name in "one", "other":
        with facts.connect() as session:
            session.execute(f"{NEW_YORK}; SET application_name = {name}")
            checked_count(facts, session, "stays WHERE age(came_back, went_home) > '26 days'")
        read.append(metric(facts.cluster, "gateway-0", "supplied_bytes_total"))
    assert read[0] < read[1] == read[2]
