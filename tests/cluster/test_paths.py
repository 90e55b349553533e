"""What commands make of paths that are not on an ordinary local disk."""

import os
import shutil
import subprocess

import pyarrow.parquet as pq
import pytest

from backed_up import load
from harness import BIN
from needs import needs

# No store has this scheme.
URL = "nosuchstore://bucket/cube"
WITHOUT_LINKS = """
#include <errno.h>
extern "C" int renameat2() { errno = EINVAL; return -1; }
extern "C" int link() { errno = EPERM; return -1; }
"""


@pytest.mark.parametrize(
    "line",
    [
        f"backup --to {URL}",
        "backup --to nosuchstore:/bucket",
        f"restore --from {URL}",
        f"export --table t --to {URL}",
        f"load --table t --batch b a.csv {URL}",
        f"infer {URL}",
        f"create {URL}",
        f"alter {URL}",
        f"withdraw --table t --file {URL}",
        f"node add --hosts {URL}",
        f"init {URL}",
        f"start --data {URL}",
        f"start --logs {URL}",
        f"down --cluster {URL}",
    ],
)
def test_a_url_is_never_taken_for_a_path(tmp_path, line):
    done = subprocess.run(
        [BIN / "shellcube", *line.split()],
        cwd=tmp_path,
        env=os.environ | {"SHELLCUBE_CLUSTER": "cluster"},
        capture_output=True,
        text=True,
        check=False,
    )
    assert (done.returncode, list(tmp_path.iterdir())) == (1, [])
    assert "is a URL" in done.stderr


@needs(shutil.which("c++"), "a compiler on the PATH")
def test_an_export_needs_no_hard_links(make_cluster, tmp_path):
    cluster, library, out = make_cluster(nodes=3, disks=1), tmp_path / "mount.so", tmp_path / "out"
    compile_it = ["c++", "-shared", "-fPIC", "-xc++", "-", "-o", library]
    subprocess.run(compile_it, input=WITHOUT_LINKS, text=True, check=True)
    load(cluster, "visits", "one", 1, 2)
    out.mkdir()
    export = "export", "--table", "visits", "--to", out / "visits.parquet"
    on_mount = os.environ | {"LD_PRELOAD": str(library)}
    cluster.run(*export, env=on_mount)
    assert "--overwrite" in cluster.refusal(*export, env=on_mount)
    assert [pq.read_table(path).num_rows for path in out.iterdir()] == [2]
