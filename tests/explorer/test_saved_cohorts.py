"""A saved cohort changes only when that is asked for, and its name means what is saved now."""

import json

import pytest
from selenium.webdriver import Keys

from explorer.figures import expect_body, lines
from explorer.page import eventually
from explorer.site import COLUMNS, DICTIONARY, new_analyst


def taking(drug):
    condition = {"kind": "keep", "column": "drug", "members": [drug]}
    return {
        "kind": "event",
        "never": False,
        "event": {"table": "visits", "conditions": [condition]},
    }


def had(condition):
    return f"participant_id IN (SELECT participant_id FROM visits WHERE {condition})"


STATIN, NORTHERN_STATIN = had("drug = 'statin'"), had("drug = 'statin' AND region = 'north'")


@pytest.fixture
def analyst(cluster):
    return new_analyst(cluster)


@pytest.fixture
def expect_saved(cluster, analyst):
    def check(view, where):
        with cluster.connect(**analyst) as session:
            people = session.execute(f"TABLE {view} ORDER BY 1").fetchall()
        wanted = f"SELECT DISTINCT participant_id FROM visits WHERE {where} ORDER BY 1"
        assert people == cluster.query(wanted)

    return lambda where, schema=analyst["user"]: eventually(
        lambda: check(f"{schema}.treated", where)
    )


def enter(page, name, *steps):
    page.open(page="cohorts", draft={"name": "", "steps": steps}, rows=["sex"])
    eventually(lambda: page.find("Name", "input")).send_keys(name, Keys.ENTER)


def save(page, name, *steps):
    enter(page, name, *steps)
    page.shows("Saved.")


def test_the_pivot_follows_a_cohort_that_is_replaced(page, cluster, analyst):
    save(page, "treated", taking("statin"))
    page.click("treated", "Edit", "Explore in the pivot")
    expect_body(page, lines(cluster, "sex", where=STATIN))
    page.click("Cohorts", "Compare with everyone else", "Cohorts")
    page.pick("Add a condition", "north")
    page.click("Replace")
    page.shows("Saved.")
    page.click("Pivot")
    expect_body(page, wanted := lines(cluster, "sex", where=NORTHERN_STATIN))
    page.click("Compare")
    page.shows(f"A has {wanted[0][1]} people")
    assert page.texts("[aria-label='Cohort A'] option")[1:] == [f"{analyst['user']}.treated"]


def test_a_shared_cohort_is_replaced_for_the_group_too(page, cluster, analyst, expect_saved):
    cluster.run("group add", "cardio", analyst["user"])
    save(page, "treated", taking("statin"))
    page.choose("Share with", "Share with cardio")
    page.click("Replace")
    page.shows("In SQL it is cardio.treated")
    expect_saved(STATIN, "cardio")
    page.open(page="cohorts")
    page.click("treated", "Edit")
    page.pick("Add a condition", "north")
    page.click("Replace")
    page.shows("In SQL it is cardio.treated")
    expect_saved(NORTHERN_STATIN)
    expect_saved(NORTHERN_STATIN, "cardio")


def test_a_cohort_keeps_its_table(page, cluster, analyst, expect_saved):
    cluster.create('table = "labs"\nentity = "participant_id bigint"\n[dimensions]\nd = ["d text"]')
    (cluster.folder / "labs.csv").write_text("participant_id,d\n1,a\n")
    cluster.load("labs", "one", cluster.folder / "labs.csv")
    cluster.run("grant", "--user", analyst["user"], "--table", "labs")
    save(page, "treated", taking("statin"))
    page.choose("Table", "labs")
    page.click("treated", "Edit")
    page.pick("Add a condition", "north")
    page.click("Replace")
    expect_saved(NORTHERN_STATIN)


def test_a_new_cohort_takes_an_old_ones_name_only_after_a_question(page, expect_saved):
    save(page, "treated", taking("statin"))
    for answer, where in ("dismiss", STATIN), ("accept", had("drug = 'insulin'")):
        enter(page, "treated", taking("insulin"))
        getattr(page.browser.switch_to.alert, answer)()
        page.settle()
        expect_saved(where)


def test_a_colleagues_link_replaces_nothing_unasked(page_of, cluster, analyst, expect_saved):
    save(page := page_of(new_analyst(cluster)), "treated", taking("insulin"))
    page.expect(lambda: page.texts("h1"), ["treated"])
    link = page.browser.current_url
    save(page := page_of(analyst), "treated", taking("statin"))
    page.browser.get(link)
    page.shows("drug is insulin")
    page.click("Replace")
    page.browser.switch_to.alert.dismiss()
    expect_saved(STATIN)


def test_steps_are_not_taken_for_a_view_that_0_4_0_made_of_them(
    page, cluster, analyst, expect_saved
):
    with cluster.connect(**analyst) as session:
        session.execute(f"""
            CREATE VIEW treated AS
              SELECT DISTINCT participant_id FROM visits WHERE {NORTHERN_STATIN};
            COMMENT ON VIEW treated IS '{json.dumps([taking("statin")])}'""")
    page.open(page="cohorts")
    page.click("treated", "Edit")
    page.shows("may have other people")
    page.click("Replace")
    page.browser.switch_to.alert.accept()
    page.shows("Saved.")
    expect_saved(STATIN)


def test_the_page_says_what_is_saved_and_why_something_is_not(page, analyst):
    in_treated = {"kind": "saved", "never": False, "name": f"{analyst['user']}.treated"}
    save(page, "treated", taking("statin"))
    enter(page, "treated", in_treated)
    page.browser.switch_to.alert.accept()
    page.shows("A cohort can't build on itself")
    save(page, "narrower", in_treated, taking("insulin"))
    page.expect(lambda: page.texts("h1"), ["narrower"])
    page.click("treated", "Delete…")
    page.browser.switch_to.alert.accept()
    page.shows("Another cohort or view builds on this one")
    page.click("narrower", "Delete…")
    page.browser.switch_to.alert.accept()
    page.expect(lambda: page.texts("output"), [])


def answer(page, how):
    getattr(eventually(lambda: page.browser.switch_to.alert, 20), how)()
    page.settle()


def test_what_a_group_has_is_replaced_only_after_a_question(page, cluster, analyst, expect_saved):
    cluster.run("group add", "renal", analyst["user"])
    with cluster.connect(**analyst) as session:
        session.execute("CREATE TEMP TABLE treated AS SELECT 'statin' AS drug")
        session.execute("SELECT shellcube.share('treated', 'renal')")
    page.open(page="cohorts", draft={"name": "treated", "steps": [taking("statin")]})
    page.choose("Share with", "Share with renal")
    page.click("Save")
    answer(page, "dismiss")
    assert cluster.query("TABLE renal.treated") == [("statin",)]
    page.expect(lambda: page.texts("[data-pending]"), [])
    page.click("Save")
    answer(page, "accept")
    page.shows("In SQL it is renal.treated")
    expect_saved(STATIN, "renal")


def test_an_edit_in_sql_is_replaced_only_after_a_question(page, cluster, analyst, expect_saved):
    save(page, "treated", taking("statin"))
    with cluster.connect(**analyst) as session:
        session.execute(f"""CREATE OR REPLACE VIEW treated AS
            SELECT DISTINCT participant_id FROM visits WHERE {NORTHERN_STATIN}""")
    page.click("Replace")
    answer(page, "dismiss")
    page.shows("may have other people")
    expect_saved(NORTHERN_STATIN)


def test_a_cohort_is_saved_and_read_without_the_first_gateway(page, cluster, expect_saved):
    wanted = lines(cluster, "sex", where=NORTHERN_STATIN)
    save(page, "treated", taking("statin"))
    cluster.kill("gateway-0")
    try:
        page.pick("Add a condition", "north")
        page.click("Replace")
        page.shows("Saved.")
        page.click("treated", "Explore in the pivot")
        expect_body(page, wanted)
    finally:
        cluster.up()
    expect_saved(NORTHERN_STATIN)


def test_a_cohort_that_loses_its_column_is_not_everyone(page, cluster, analyst):
    step = {"kind": "saved", "never": False, "name": f"{analyst['user']}.cases"}
    with cluster.connect(**analyst) as session:
        session.execute("CREATE TABLE cases AS SELECT generate_series(1, 10) AS participant_id")
        page.open(within={"steps": [step]})
        page.shows("Epoch")
        page.settle()
        session.execute("ALTER TABLE cases RENAME participant_id TO eid")
    page.click("sex", "Add to rows")
    page.shows("doesn't exist or isn't granted")


def test_a_name_that_has_passed_to_another_column_changes_no_cohort_unasked(
    page, cluster, expect_saved, tmp_path
):
    save(page, "treated", taking("statin"))
    renamed = COLUMNS.replace('"drug text"', '"old_drug text"')
    (schema := tmp_path / "schema.toml").write_text(renamed + DICTIONARY)
    cluster.run("alter", schema, "--rename", "drug=old_drug")
    schema.write_text(renamed + 'other = ["drug text"]' + DICTIONARY)
    cluster.run("alter", schema)
    page.open(page="cohorts")
    page.click("treated", "Edit")
    page.shows("may have other people")
    assert "Saved." not in page.text()
    page.click("Replace")
    page.browser.switch_to.alert.dismiss()
    expect_saved(had("old_drug = 'statin'"))
