"""Witnesses are spread over the machines again when a cluster grows."""

import re
from collections import Counter

from harness import wait_until
from small_table import TOTALS, fill, load_small, totals


def label(cluster, labels, kind="machine"):
    settings = cluster.folder / "cluster.toml"
    text = re.sub(rf"\n{kind} = .*", "", settings.read_text())
    settings.write_text(
        re.sub(
            r"folder = .data/(node-\d+).\n",
            lambda entry: f"{entry[0]}{kind} = '{labels[entry[1]]}'\n",
            text,
        )
    )
    cluster.run("node add", "--name", *labels)


def test_loads_go_on_without_the_first_machine_of_a_cluster_that_has_grown(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, options=("--threads", 1)))
    machines = {f"node-{number}": f"m{number // 3}" for number in range(9)}
    first = [name for name in machines if machines[name] == "m0"]
    label(cluster, dict.fromkeys(first, "m0"))
    for count in range(4, len(machines) + 1):
        cluster.run("node add", "--threads", 1, "--no-wait")
        label(cluster, dict(list(machines.items())[:count]))

    def is_at_rest():
        status = cluster.status()
        return status["healthy"] and not status["misplaced_shards"] and status

    def witnesses():
        nodes = wait_until(is_at_rest, 120)["nodes"]
        return Counter(machines[node["name"]] for node in nodes if node["witness"])

    wait_until(lambda: max(witnesses().values()) <= 2, 20, "no machine to have three witnesses")
    cluster.kill(*first)
    load_small(cluster, "second")
    assert cluster.query(TOTALS) == totals(2)
