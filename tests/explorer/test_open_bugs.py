"""The explorer's known bugs."""

import pytest

from explorer.site import COLUMNS, DICTIONARY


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
