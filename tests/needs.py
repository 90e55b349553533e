"""What a test needs from the machine. Without it the test is skipped, but in CI it fails."""

import os

import pytest

from harness import EARLIER

REQUIRED = bool(os.environ.get("SHELLCUBE_SKIP_NOTHING"))


def needs(is_there, what):
    """A mark for a test or a module, which conftest.py acts on."""
    return pytest.mark.needs(bool(is_there), what)


def require(is_there, what):
    """The same, from inside a test or a fixture."""
    if not is_there:
        (pytest.fail if REQUIRED else pytest.skip)(f"needs {what}")


needs_earlier = needs(EARLIER.exists(), "the last release, from `make earlier`")
