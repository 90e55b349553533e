"""The page shows each user what SQL would, and keeps up with revocations and lost gateways."""

import contextlib
import functools
import http.server
import threading

import pytest

from analysts import audit_records
from explorer.figures import expect_body, lines, shown
from explorer.site import add_stays, is_sleeping, new_analyst
from harness import wait_until

REFUSED = "You may not see this"


def test_a_restricted_user_sees_only_granted_columns_and_rows(page_of, cluster):
    account = new_analyst(cluster, "--columns", "geography")
    policy = "north", "--user", account["user"], "--table", "visits", "--where", "region=north"
    cluster.run("policy add", *policy)
    page = page_of(account)
    page.open(rows=["region"])
    expect_body(page, lines(cluster, "region", "count(*)", "region = 'north'"))
    assert page.texts("[role=option]") == ["region", "clinic", "room", "Facts"]
    assert any("ROLLUP (region)" in r["statement"] for r in audit_records(cluster, account["user"]))
    page.press("/", "th")
    page.expect(lambda: page.texts("[role=option] span")[3:], ["Facts", "north"])
    page.open(rows=["drug"])
    page.shows("“drug”, which doesn't exist or isn't granted to you")


def test_a_guest_sees_which_counts_are_masked_and_why(page_of, cluster):
    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    page = page_of(account)
    page.open(rows=["region"])
    page.shows("Aggregates of fewer than 10 participants are masked")
    with cluster.connect(**account) as guest:
        rows = guest.execute(page.sql()).fetchall()
    wanted = {"Total" if total else r or "(missing)": shown(n) or "masked" for r, total, n in rows}
    assert dict(page.rows()[1:]) == wanted
    assert wanted["island"] == "masked" != wanted["north"]
    assert ["island", "masked"] in page.download()
    page.choose("Show", "Share of total")
    page.expect(lambda: dict(page.rows())["island"], "masked")
    page.click("north", "Show the facts")
    page.shows("You are limited to aggregates")


def test_no_total_gives_a_masked_cell_away(page_of, cluster):
    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    add_stays(cluster, account["user"])
    page = page_of(account)
    page.open(table="stays", rows=["site"], measures=["Total cost"])
    expect_body(page, [["Total", "407"], ["a", "317"], ["b", "90"]])
    page.click("Expand a")
    wanted = {"Total": "masked", "a": "masked", "a1": 90, "a2": 90, "a3": "masked", "b": 90}
    expect_body(page, [[member, str(cost)] for member, cost in wanted.items()])
    assert [row[-1] for row in page.download()[1:]] == list(wanted.values())
    page.click("Swap axes")
    expect_body(page, [["Total", *map(str, wanted.values())]], headings=2)
    page.open(table="stays", rows=["ward"], measures=["Total cost"], top=3)
    expect_body(page, [["Total", "masked"], ["a1", "90"], ["a2", "90"], ["b1", "90"]])


def test_no_two_figures_of_a_page_differ_by_a_few_people(page_of, cluster):
    def cohort(*steps):
        return {"name": "", "steps": steps}

    def step(column, member, never=False):
        tests = [{"kind": "keep", "column": column, "members": [member]}]
        return {"kind": "event", "never": never, "event": {"table": "visits", "conditions": tests}}

    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    page = page_of(account)
    women, mainland = step("sex", "F"), step("region", "island", never=True)
    for cohorts in (
        {"cohort": cohort(step("region", "island"))},
        {"cohort": cohort(mainland)},
        {"cohort": cohort(women), "other": cohort(women, mainland)},
    ):
        page.open(page="compare", **cohorts)
        page.shows("A has masked, and B has masked")
        assert len(page.rows("Comparison")) == 1
    page.open(page="cohorts", draft=cohort(women, mainland, step("drug", "statin")))
    page.expect(
        lambda: [n == "masked" for n in page.texts("li strong")], [False, False, True, False]
    )
    page.open(page="dictionary", column="region")
    page.expect(lambda: [row[-2] for row in page.rows("Columns")[1:]], ["masked"] * 3)


def test_a_revocation_reaches_an_open_page_and_its_history(page_of, cluster):
    account = new_analyst(cluster)
    page = page_of(account)
    page.open(rows=["drug"])
    page.shows("warfarin")
    page.click("Remove drug")
    page.shows("Break the total down")
    cluster.run("revoke", "--user", account["user"], "--table", "visits", "--columns", "drug")
    page.browser.back()
    page.shows(REFUSED)
    assert "warfarin" not in page.text()
    page.expect(lambda: "drug" in page.texts("[role=option]"), False)
    cluster.run("user remove", account["user"])
    page.browser.forward()
    page.shows("Sign in with")


def test_a_session_that_has_ended_says_why(page_of, cluster):
    page = page_of(account := new_analyst(cluster))
    page.shows("Epoch")
    cluster.run("user password", account["user"])
    page.click("Refresh")
    page.shows("when your password or account changes")


@pytest.mark.parametrize(
    "view",
    [
        {"rows": ["sex, pg_sleep(1)"]},
        {"measures": ["pg_sleep(1)"]},
        {"filters": [{"kind": "keep", "column": "pg_sleep(1)::text", "members": [""]}]},
        {"within": {"name": "", "steps": [{"kind": "saved", "never": False, "name": "lure"}]}},
        {"table": "pg_sleep(1)"},
    ],
)
def test_a_link_cannot_make_its_reader_run_sql(page, cluster, analyst, view):
    page.open(**view)
    page.shows(REFUSED)
    statements = " ".join(record["statement"] for record in audit_records(cluster, analyst["user"]))
    assert "pg_sleep" not in statements and "lure" not in statements


def test_a_link_cannot_name_a_view_that_another_analyst_has_granted(page, cluster):
    author = new_analyst(cluster)
    with cluster.connect(**author) as session:
        session.execute(f"""CREATE VIEW bait AS SELECT 1::bigint AS participant_id;
            GRANT SELECT ON bait TO PUBLIC; GRANT USAGE ON SCHEMA {author["user"]} TO PUBLIC""")
    step = {"kind": "saved", "never": False, "name": f"{author['user']}.bait"}
    page.open(within={"name": "bait", "steps": [step]})
    page.shows(REFUSED)


def test_a_changed_view_cancels_the_statement_that_it_waited_for(page, cluster, analyst):
    with cluster.connect(**analyst) as own:
        own.execute("CREATE VIEW slow AS SELECT 1::bigint AS participant_id FROM pg_sleep(500)")
    step = {"kind": "saved", "never": False, "name": f"{analyst['user']}.slow"}
    page.open(rows=["sex"], within={"name": "slow", "steps": [step]})
    page.shows("Waiting for the cluster")
    wait_until(lambda: is_sleeping(cluster))
    page.find("Remove the cohort").click()
    expect_body(page, lines(cluster, "sex"))
    wait_until(lambda: not is_sleeping(cluster))


@contextlib.contextmanager
def another_site(folder):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=folder)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


def test_a_page_on_another_port_cannot_use_the_session(page, cluster, analyst, tmp_path):
    script = """
        const [url, mode, mark] = arguments;
        const body = JSON.stringify({statements: [`SELECT '${mark}'`]});
        const headers = {"Content-Type": "application/json"};
        return fetch(url, {method: "POST", credentials: "include", mode, headers, body})
            .then((response) => response.status, () => 0)"""
    send = functools.partial(page.browser.execute_script, script, page.address + "api/run")
    assert page.browser.execute_script("return document.cookie") == ""
    assert send("cors", "from home") == 200
    with another_site(tmp_path) as elsewhere:
        page.browser.get(elsewhere)
        assert [send(mode, "from elsewhere") for mode in ("cors", "no-cors")] == [0, 0]
    assert any("CORS" in line["message"] for line in page.browser.get_log("browser"))
    statements = {record["statement"] for record in audit_records(cluster, analyst["user"])}
    assert "SELECT 'from home'" in statements and "SELECT 'from elsewhere'" not in statements


def test_signing_out_and_a_wrong_password(page, analyst):
    page.click(f"Sign out {analyst['user']}")
    page.sign_in(analyst["user"], "wrong")
    page.shows("Check the user and the password")


def test_a_lost_gateway_goes_unnoticed_until_none_is_left(page, cluster):
    page.open(rows=["region"])
    expect_body(page, lines(cluster, "region"))
    clinics = lines(cluster, "clinic", where="region = 'south'")
    cluster.kill("gateway-0")
    page.click("south", "Drill down to clinic")
    expect_body(page, clinics)
    cluster.kill("gateway-1")
    page.browser.back()
    page.shows("The cluster is out of reach")
    cluster.up()
    page.click("Try again")
    expect_body(page, lines(cluster, "region"))
