"""The explorer's known bugs."""

import pytest

from explorer.site import COLUMNS, DICTIONARY, new_analyst


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the rest gives it away"),
    reason="each size is a statement of its own",
)
def test_everyone_else_does_not_give_a_small_cohorts_size_away(page_of, cluster):
    account = new_analyst(cluster)
    cluster.run("policy add", "few", "--user", account["user"], "--min-participants", 10)
    page = page_of(account)
    island = {"kind": "keep", "column": "region", "members": ["island"]}
    step = {"kind": "event", "never": False, "event": {"table": "visits", "conditions": [island]}}
    page.open(page="compare", cohort={"steps": [step]})
    page.shows("A has masked")
    assert "B has masked" in page.text(), "the rest gives it away"


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the link is refused"),
    reason="a link has its columns' names",
)
def test_a_link_to_a_release_outlasts_a_rename(page, cluster, tmp_path):
    cluster.run("release create", "spring")
    (schema := tmp_path / "schema.toml").write_text(
        COLUMNS.replace('"sex text"', '"gender text"') + DICTIONARY
    )
    cluster.run("alter", schema, "--rename", "sex=gender")
    page.open(release="spring", rows=["sex"])
    page.expect(lambda: bool(page.texts(".epoch, [role=alert]")), True)
    assert "You may not see this" not in page.text(), "the link is refused"
