"""Fixtures that start real clusters. Each has its own ports and folder, so tests can run at once.

A file's tests stay in one process and in order, so a module's fixture is made once.
"""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import pytest
from hypothesis import settings

import points  # noqa: F401  It must set the environment before any cluster starts.
from harness import Cluster
from needs import require

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")

LIVE_CLUSTERS = []
LOG_LINES_SHOWN = 12


def pytest_xdist_auto_num_workers():
    """Each worker runs a cluster of over a dozen processes."""
    return max(2, min(18, len(os.sched_getaffinity(0)) * 9 // 16))


def pytest_runtest_setup(item):
    for mark in item.iter_markers("needs"):
        require(*mark.args)


def is_specific(raises):
    if isinstance(raises, pytest.RaisesExc):
        return raises.match is not None
    return isinstance(raises, type) and not issubclass(AssertionError, raises)


def pytest_collection_modifyitems(items):
    """Otherwise an expected failure would pass on any crash, or once its bug is gone."""
    for item in items:
        for mark in item.iter_markers("xfail"):
            if not mark.kwargs.get("strict") or not is_specific(mark.kwargs.get("raises")):
                raise pytest.UsageError(f"{item.nodeid} must be strict, and name its failure")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """Shows the end of each member's log with a failure."""
    report = yield
    if report.failed:
        for cluster in LIVE_CLUSTERS:
            for log in sorted(cluster.folder.glob("logs/*.log")):
                lines = log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:]
                report.sections.append((str(log), "\n".join(lines)))
    return report


@contextlib.contextmanager
def cluster_factory():
    def remove(cluster):
        LIVE_CLUSTERS.remove(cluster)
        cluster.run("down", check=False)
        cluster.release_ports()
        bugs = cluster.crashes()
        if not os.environ.get("SHELLCUBE_KEEP_CLUSTERS"):
            shutil.rmtree(cluster.folder.parent, ignore_errors=True)
        assert not bugs, "\n".join(bugs)

    def make(nodes=5, disks=2, gateways=1, options=(), start=True):
        cluster = Cluster(Path(tempfile.mkdtemp(prefix="shellcube-test-")) / "cluster")
        LIVE_CLUSTERS.append(cluster)
        stack.callback(remove, cluster)
        if start:
            cluster.up("--nodes", nodes, "--disks", disks, "--gateways", gateways, *options)
        return cluster

    with contextlib.ExitStack() as stack:
        yield make


@pytest.fixture
def make_cluster():
    """make_cluster(nodes=5, disks=2, gateways=1) starts a cluster that lasts for this test."""
    with cluster_factory() as make:
        yield make


@pytest.fixture(scope="module")
def make_module_cluster():
    """The same, for a module's own fixtures."""
    with cluster_factory() as make:
        yield make


@pytest.fixture
def cluster(make_cluster):
    """An empty cluster that the test may damage."""
    return make_cluster()


@pytest.fixture(scope="module")
def shared_cluster(make_module_cluster):
    """One cluster for all of a file's tests. Give each test its own table."""
    return make_module_cluster()
