"""A real Prometheus scrapes a cluster. Each example alert fires, and each panel has a series."""

import json
import re
import shutil
import subprocess
import urllib.parse
import urllib.request

import psycopg
import pytest

from harness import ROOT, free_port, serving, wait_until
from needs import needs
from small_table import SCHEMA, TOTALS, fill, load_small

pytestmark = needs(shutil.which("prometheus"), "Prometheus")

EXAMPLES = ROOT / "packaging/prometheus"
RULES = (EXAMPLES / "alerts.yml").read_text()
BOARD = json.loads((ROOT / "packaging/grafana/shellcube.json").read_text())
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

# No short test reaches these bounds, so a copy of each alert gets one that any value passes.
BOUNDS = {
    "SlowQueries": ("> 3", "> -1"),
    "ManyHedges": ("> 0.2 *", "> -1 *"),
    "LongQueue": ("> 500", "> -1"),
    "DiskFilling": ("> 0.8", "> -1"),
    "LogDiskFilling": ("+ 1e8", "+ 1e18"),
    "SlowDisk": ("> 5", "> -1"),
    "UntoldBackup": ("> 0", "> -1"),
    "SlowLoad": ("> 3600", "> 0"),
    "LateBatch": ("> 30 * 3600", "> -1"),
    "CertificateExpiring": ("< 30", "< 800"),
}


def rules_with_copies():
    """No rule waits before it fires."""
    rules = re.sub(r" +for: .*\n", "", RULES)
    for name, (bound, passed) in BOUNDS.items():
        rule = re.search(rf" +- alert: Shellcube{name}\n(        .*\n)+", rules)[0]
        assert bound in rule
        rules += rule.replace(bound, passed).replace("Shellcube", "Copy")
    return rules


@pytest.fixture
def watched(make_cluster, tmp_path):
    """A cluster, and functions for the firing alerts' summaries and for a query's series."""
    cluster, port = fill(make_cluster(nodes=3)), free_port()
    settings = tmp_path / "prometheus.yml"
    settings.write_text((EXAMPLES / "prometheus.yml").read_text().replace("15s", "1s"))
    (tmp_path / "alerts.yml").write_text(rules_with_copies())
    (tmp_path / "targets.json").write_text(cluster.run("targets").stdout)

    def firing():
        try:
            alerts = json.load(DIRECT.open(f"http://127.0.0.1:{port}/api/v1/alerts"))["data"]
        except urllib.error.HTTPError:  # It is starting.
            return {}
        summaries = {}
        for alert in alerts["alerts"]:
            name = alert["labels"]["alertname"]
            summaries[name] = summaries.get(name, "") + alert["annotations"]["summary"]
        return summaries

    def series(query):
        url = f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(query)}"
        return json.load(DIRECT.open(url))["data"]["result"]

    options = [f"--config.file={settings}", f"--storage.tsdb.path={tmp_path / 'series'}"]
    with serving(port, "prometheus", f"--web.listen-address=127.0.0.1:{port}", *options):
        yield cluster, firing, series


def test_every_alert_fires_and_every_panel_shows_something(watched, tmp_path):
    cluster, firing, series = watched
    fired = set()

    def expect(name, text="", meanwhile=lambda: None):
        def fires():
            meanwhile()
            summary = firing().get(name)
            return summary and text in summary

        wait_until(fires, what=name)
        fired.add(re.sub("Copy|Shellcube", "", name))

    subprocess.run(["promtool", "check", "config", EXAMPLES / "prometheus.yml"], check=True)
    expect("ShellcubeOldBackup")
    cluster.run("backup", "--to", tmp_path / "backup")
    cluster.refusal("load", "--table", "visits", "--batch", "again", cluster.folder / "first.csv")
    expect("ShellcubeLoadFailed", "visits failed")
    load_small(cluster, "second")
    cluster.create(SCHEMA.replace("visits", "trial"))
    cluster.load("trial", "first", cluster.folder / "first.csv")
    for name in BOUNDS:
        expect(f"Copy{name}", meanwhile=lambda: cluster.query(TOTALS))
    expect("CopyLateBatch", "trial has had no batch")
    # A busy machine may cause hedges and slow queries.
    quiet = {"ShellcubeManyHedges", "ShellcubeSlowQueries"}
    wait_until(lambda: all(name.startswith("Copy") for name in firing().keys() - quiet))

    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.query("SELECT sum(cost / (cost - 1.25)) FROM visits")
    with cluster.starved("node-2"):
        expect("ShellcubeSlowNode", "node-2 has a slow cpu")
        for target in (target for panel in BOARD["panels"] for target in panel["targets"]):
            query = target["expr"].replace("$__rate_interval", "10m")
            wait_until(lambda query=query: series(query), 10, what=query)

    with cluster.connect(autocommit=False) as connection:
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        connection.execute("SELECT count(*) FROM trial")
        cluster.run("drop", "--table", "trial")
        expect("ShellcubeSlowPurge")
    (cluster.folder / "site").mkdir()
    (cluster.folder / "site/postgresql.conf").write_text("wrok = 1")
    expect("ShellcubeGatewayOutOfStep", "gateway-0 fails to show")
    wait_until(lambda: "trial" not in firing()["CopyLateBatch"])

    for path in cluster.paths("node-1")[0].glob("files-v1/*"):
        path.write_text("damaged")
    dead = cluster.paths("node-0")[0]
    dead.rename(dead.with_name("unplugged"))
    dead.write_text("no folder can be made here")
    expect("ShellcubeDamagedFiles", "node-1 found", lambda: cluster.query(TOTALS))
    expect("ShellcubeDiskFailed", f"{dead} on node-0")

    cluster.kill("node-2", "catalog-0", "catalog-1", "catalog-2")
    expect("ShellcubeMemberDown", "node-2 does not answer")
    expect("ShellcubeMissingReplicas")
    expect("ShellcubeCatalogDown")
    cluster.kill("node-0", "node-1")
    expect("ShellcubeGatewayCutOff", "gateway-0 can't reach")
    failures = 'shellcube_query_failures_total{sqlstate="08006"}'
    before = int(series(failures)[0]["value"][1])
    with pytest.raises(psycopg.errors.ConnectionFailure):
        cluster.query(TOTALS)
    wait_until(lambda: int(series(failures)[0]["value"][1]) > before)
    expect("ShellcubeQueriesFailing", "gateway-0")
    assert fired == set(re.findall(r"alert: Shellcube(\w+)", RULES))
