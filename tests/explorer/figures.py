"""What the page should show, worked out in SQL."""

import json

PEOPLE = "count(DISTINCT participant_id)"


def shown(value):
    """As the page writes a figure of 1 or more."""
    return "" if value is None else f"{value:,}" if isinstance(value, int) else f"{value:,.2f}"


def label(member):
    return (
        "(missing)"
        if member is None
        else json.dumps(member)
        if isinstance(member, bool)
        else str(member)
    )


def figures(cluster, level, measures=PEOPLE, where="true"):
    """The total's row, then each member's."""
    source = f"{measures} FROM visits WHERE {where}"
    members = cluster.query(f"SELECT {level}, {source} GROUP BY 1 ORDER BY 1")
    total = cluster.query(f"SELECT 'Total', {source}")
    quoted = {"Total": '"Total"'}
    return [*map(list, total), *([label(quoted.get(m, m)), *values] for m, *values in members)]


def lines(*question, **options):
    return [[name, *map(shown, values)] for name, *values in figures(*question, **options)]


def expect_body(page, wanted, headings=1):
    page.expect(lambda: page.rows()[headings:], wanted)
