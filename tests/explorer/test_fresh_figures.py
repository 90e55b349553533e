"""A page's figures are of one epoch and of today's definitions, and go when they can't be had."""

import pytest

from explorer.figures import PEOPLE, expect_body, lines, shown
from explorer.site import COLUMNS, DICTIONARY, load, new_analyst

WARFARIN = "drug = 'warfarin'"


def expect_hit(page, cluster, where=WARFARIN):
    ((people,),) = cluster.query(f"SELECT {PEOPLE} FROM visits WHERE {where}")
    page.expect(lambda: page.texts("[role=option]"), [f"warfarin\ndrug · {shown(people)} people"])


def test_the_search_follows_the_pivot_to_a_new_epoch(page, cluster):
    page.press("/", "warf")
    expect_hit(page, cluster)
    load(cluster, "after a search", 2000)
    page.click("warfarin", "Keep only")
    expect_body(page, lines(cluster, "drug", where=WARFARIN)[:1])
    expect_hit(page, cluster)


def test_the_pivot_follows_a_search_and_a_cells_facts(page, cluster):
    page.open(rows=["sex"], measures=["Facts"])
    expect_body(page, lines(cluster, "sex", "count(*)"))
    epoch = load(cluster, "before the facts", 100)
    page.click("F", "Show the facts")
    page.expect(lambda: page.texts(".epoch"), [f"Epoch {epoch}"] * 2)
    page.click("Close")
    expect_body(page, lines(cluster, "sex", "count(*)"))
    load(cluster, "before a search", 100)
    page.press("/", "warf")
    expect_body(page, lines(cluster, "sex", "count(*)"))


@pytest.mark.parametrize("change", ["withdrawal", "policy"])
def test_the_search_follows_what_changes_a_release(page_of, cluster, change):
    account = new_analyst(cluster)
    cluster.run("release create", change)
    page = page_of(account)
    page.open(release=change)
    page.shows("Epoch")
    page.press("/", "warf")
    expect_hit(page, cluster)
    where = WARFARIN
    if change == "withdrawal":
        cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(100, 200))
    else:
        cluster.run(
            "policy add", "p", "--user", account["user"], "--table", "visits", "--where", "sex=F"
        )
        where += " AND sex = 'F'"
    page.click("warfarin", "Keep only")
    expect_hit(page, cluster, where)


def test_a_named_measure_has_its_present_formula(page, cluster, tmp_path):
    def wanted(urgency):
        return lines(cluster, "sex", f"sum(cost) FILTER (WHERE urgency = '{urgency}')")

    page.open(rows=["sex"], measures=["urgent_cost"])
    expect_body(page, wanted("immediate"))
    for urgency, presses in ("soon", ["Refresh"]), ("routine", ["Swap axes"] * 2):
        altered = DICTIONARY.replace("= 'immediate'", f"= '{urgency}'")
        (tmp_path / "schema.toml").write_text(COLUMNS + altered)
        cluster.run("alter", tmp_path / "schema.toml")
        page.click(*presses)
        expect_body(page, wanted(urgency))


def test_a_refusal_takes_the_searchs_figures_too(page_of, cluster):
    account = new_analyst(cluster)
    page = page_of(account)
    page.press("/", "warf")
    expect_hit(page, cluster)
    cluster.run("revoke", "--user", account["user"], "--table", "visits", "--columns", "drug")
    page.click("warfarin", "Keep only")
    page.shows("You may not see this")
    page.shows("Nothing matches")


def test_a_refused_search_takes_the_pivots_figures_too(page_of, cluster):
    page = page_of(account := new_analyst(cluster))
    expect_body(page, lines(cluster, "sex")[:1])
    cluster.run("revoke", "--user", account["user"], "--table", "visits")
    page.press("/", "z")  # No field has that, so only members are sought.
    page.expect(page.rows, [])


def test_a_refused_table_can_be_tried_again(page_of, cluster):
    account = new_analyst(cluster)
    cluster.run("revoke", "--user", account["user"], "--table", "visits")
    page = page_of(account)
    page.shows("You may not see this")
    cluster.run("grant", "--user", account["user"], "--table", "visits")
    page.click("Try again")
    expect_body(page, lines(cluster, "sex")[:1])


def test_an_outage_takes_the_searchs_figures_too(page, cluster):
    page.press("/", "warf")
    expect_hit(page, cluster)
    cluster.kill("gateway-0", "gateway-1")
    page.click("warfarin", "Keep only")
    page.shows("The cluster is out of reach")
    page.expect(lambda: [text for text in page.texts("[role=option]") if text], [])
