"""A copy of a cluster that an earlier release moved leaves the original's backups alone."""

import pytest
from test_stored import sole_use, unpack  # noqa: F401

from backed_up import contents
from harness import RELEASED, ROOT
from needs import needs_released

HOST = "127.83.1.2"


@needs_released
@pytest.mark.usefixtures("sole_use")
def test_it_deletes_none_of_them(make_cluster):
    copy = make_cluster(start=False)
    present, copy.program = copy.program, RELEASED / "bin/shellcube"
    unpack(ROOT / "tests/stored/0.3.1.tar.xz", copy, HOST)
    copy.run("node add", "--name", "node-0", "node-1", "node-2")
    copy.run("drop", "--table", "visits")
    copy.down()
    copy.program = present
    copy.run("start", "--host", HOST)
    copy.wait_until_healthy()
    saved = contents(folder := copy.folder.parent / "backup")
    assert "another copy" in copy.refusal("backup", "--to", folder, "--keep", 1)
    assert contents(folder) == saved
