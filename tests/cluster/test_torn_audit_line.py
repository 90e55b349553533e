"""A full disk leaves part of a record at the end of an audit log."""

import json

TORN = '{"time":"20'


def test_the_next_record_has_a_line_of_its_own(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.run("user add", "ana")
    cluster.down()
    logs = [cluster.folder / "logs/changes.jsonl", max(cluster.folder.glob("logs/*/audit-*"))]
    for log in logs:
        with log.open("a") as file:
            file.write(TORN)
    cluster.up()
    cluster.run("user add", "bob")
    cluster.down()
    for log in logs:
        lines = log.read_text().splitlines()
        lines.remove(TORN)
        assert all("time" in json.loads(line) for line in lines)
