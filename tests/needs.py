"""What a test needs from the machine. Without it the test is skipped, but in CI it fails."""

import os

import pytest

from harness import EARLIER, LAST, LATEST, PREVIOUS, RELEASED

REQUIRED = bool(os.environ.get("SHELLCUBE_SKIP_NOTHING"))


def needs(is_there, what):
    """A mark for a test or a module, which conftest.py acts on."""
    return pytest.mark.needs(bool(is_there), what)


def require(is_there, what):
    """The same, from inside a test or a fixture."""
    if not is_there:
        (pytest.fail if REQUIRED else pytest.skip)(f"needs {what}")


needs_earlier = needs(EARLIER.exists(), "release 0.2.0, from `make earlier`")
needs_last = needs(LAST.exists(), "release 0.3.0, from `make earlier`")
needs_released = needs(RELEASED.exists(), "release 0.3.1, from `make earlier`")
needs_latest = needs(LATEST.exists(), "release 0.4.0, from `make earlier`")
needs_previous = needs(PREVIOUS.exists(), "release 0.4.1, from `make earlier`")

# Runs a test for each, with its PREFIX as `release`.
each_release = pytest.mark.parametrize(
    "release",
    [
        pytest.param(EARLIER, marks=needs_earlier, id="0.2.0"),
        pytest.param(LAST, marks=needs_last, id="0.3.0"),
        pytest.param(RELEASED, marks=needs_released, id="0.3.1"),
        pytest.param(LATEST, marks=needs_latest, id="0.4.0"),
        pytest.param(PREVIOUS, marks=needs_previous, id="0.4.1"),
    ],
)
