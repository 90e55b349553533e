"""The state's three copies lie on three machines, like every other file's."""

import re
import shutil

from small_table import SCHEMA, load_small

NODES = [f"node-{number}" for number in range(9)]
MACHINE = {name: number // 3 for number, name in enumerate(NODES)}


def on_three_machines(make_cluster):
    cluster = make_cluster(nodes=len(NODES), disks=1, options=("--threads", 1))
    cluster.down()  # It is founded again, with its labels from the start, as by `init`.
    shutil.rmtree(cluster.folder / "data")
    shutil.rmtree(cluster.folder / "run")
    (cluster.folder / "founded").unlink(missing_ok=True)
    settings = cluster.folder / "cluster.toml"
    settings.write_text(
        re.sub(
            r"folder = .data/(node-\d+).\n",
            lambda entry: f"{entry[0]}machine = 'm{MACHINE[entry[1]]}'\n",
            settings.read_text(),
        )
    )
    assert settings.read_text().count("machine =") == len(NODES)
    cluster.up()
    cluster.create(SCHEMA)
    cluster.wait_until_healthy()
    return cluster


def states(cluster):
    """The nodes that have each state file, with the newest file last."""
    found = []
    for name in NODES:
        for path in cluster.paths(name)[0].glob("files-v1/*"):
            try:
                with path.open("rb") as file:
                    if file.read(6) == b"SCSTAT" and not path.suffix:
                        found.append((path.stat().st_mtime_ns, path.name, name))
            except FileNotFoundError:
                continue
    holders = {}
    for _, file, name in sorted(found):
        holders.setdefault(file, []).append(name)
    return list(holders.values())


def machines_of(nodes):
    return {MACHINE[name] for name in nodes}


def test_no_two_copies_of_a_state_share_a_machine(make_cluster):
    cluster = on_three_machines(make_cluster)
    for batch in range(20):
        load_small(cluster, f"b{batch}")
        whole = [nodes for nodes in states(cluster) if len(nodes) >= 3]
        assert len(machines_of(whole[-1])) == 3, f"after {batch + 1} batches: {whole[-1]}"
