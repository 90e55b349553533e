"""A copy of a cluster that an earlier release moved leaves the original's backups alone."""

import pytest
from test_backup_folder import run_by
from test_stored import sole_use, unpack  # noqa: F401

from backed_up import contents, load
from harness import EARLIER, RELEASED, ROOT
from needs import needs_earlier, needs_released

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


@needs_earlier
def test_a_cluster_that_was_only_restarted_adopts_its_folder_once(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    present = cluster.program
    run_by(cluster, EARLIER / "bin/shellcube").run("backup", "--to", tmp_path)
    load(run_by(cluster, cluster.program), "visits", "one", 1)
    assert "--adopt-folder" in run_by(cluster, present).refusal("backup", "--to", tmp_path)
    cluster.run("backup", "--to", tmp_path, "--adopt-folder")
    cluster.run("backup", "--to", tmp_path)
