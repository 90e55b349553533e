"""Marks a test that shows a bug which is still open."""

import pytest


def open_bug(entry, failure):
    """`entry` names its file in journal/bugs, and `failure` is the failing assert's message."""
    raises = pytest.RaisesExc(AssertionError, match=f"^{failure}")
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{entry}.md")
