"""A batch is all there or not at all, whatever happens to its loaders and builders."""

import signal
import time
from collections import Counter

import pytest

from harness import wait_until
from typed_table import TypedTable, make_rows, write_csv, write_parquet


@pytest.fixture
def table(shared_cluster):
    return TypedTable(shared_cluster)


def write_parts(folder, count, rows_each=1500):
    """Returns each part's file, and all their rows."""
    parts = [make_rows(rows_each, seed) for seed in range(count)]
    files = [write_parquet(folder / f"{i}.parquet", rows) for i, rows in enumerate(parts)]
    return files, [row for rows in parts for row in rows]


def acknowledged(*loaders):
    """The epochs that the loaders print, once all have succeeded."""
    epochs = set()
    for loader in loaders:
        printed, complaint = loader.communicate(timeout=120)
        assert loader.returncode == 0, complaint
        epochs.add(int(printed.split()[1].rstrip(":")))
    return epochs


def await_message(loader, text):
    assert any(text in line for line in loader.stderr), f"it ended without saying {text!r}"


def start_part(table, files, part):
    return table.spawn_load("night", "--part", f"{part}/{len(files)}", files[part - 1])


def test_loads_at_once_are_put_in_order(table, tmp_path):
    files, rows = write_parts(tmp_path, 4)
    loaders = [table.spawn_load(file.name, file) for file in files * 2]
    epochs = acknowledged(*loaders)
    assert epochs == set(range(min(epochs), min(epochs) + 4))
    table.assert_holds(rows)


def test_an_interrupted_loader_leaves_all_or_none(shared_cluster, tmp_path):
    (file,), rows = write_parts(tmp_path, 1)
    tables = [TypedTable(shared_cluster) for _ in range(13)]
    start = time.monotonic()
    tables.pop().load("night", file)
    whole = time.monotonic() - start
    loaders = []
    for step, table in enumerate(tables, 1):
        loaders.append(table.spawn_load("night", file))
        time.sleep(whole * step / len(tables))
        loaders[-1].send_signal(signal.SIGKILL if step % 2 else signal.SIGSTOP)
        assert table.rows() in (Counter(), Counter(rows))

    # These wait until the interrupted loaders lose their locks, so the paused wake up fenced.
    acknowledged(*[table.spawn_load("night", file) for table in tables])
    for loader in loaders:
        loader.send_signal(signal.SIGCONT)
    acknowledged(*loaders[1::2])
    for loader in loaders[::2]:
        loader.communicate()
    for table in tables:
        table.assert_holds(rows)


def test_parts_commit_as_one_epoch(table, tmp_path):
    files, rows = write_parts(tmp_path, 6)
    before = table.load("first", write_parquet(tmp_path / "first", rows[:1500][::-1]))
    assert acknowledged(*[start_part(table, files, part) for part in range(6, 0, -1)]) == {
        before + 1
    }
    table.assert_holds(rows[:1500] + rows)

    assert acknowledged(start_part(table, files, 4)) == {before + 1}
    assert table.load("night", *files) == before + 1
    assert "other files" in table.refusal("load", "--batch", "night", "--part", "4/6", files[0])
    assert "from 1 to N" in table.refusal("load", "--batch", "night", "--part", "0/6", files[0])


def test_a_failed_part_is_run_again_alone(table, tmp_path):
    files, rows = write_parts(tmp_path, 3)
    writer, second = (start_part(table, files, part) for part in (1, 2))
    bad = write_csv(tmp_path / "bad.csv", [*make_rows(9, 50), (None, *rows[0][1:])])
    message = table.refusal("load", "--batch", "night", "--part", "3/3", files[2], bad)
    assert "bad.csv, row 10" in message
    assert "has 3 parts" in table.refusal("load", "--batch", "night", "--part", "3/4", files[2])
    table.assert_holds([])
    assert len(acknowledged(start_part(table, files, 3), writer, second)) == 1
    table.assert_holds(rows)


def test_a_missing_part_times_out(table, tmp_path):
    (file,), _ = write_parts(tmp_path, 1)
    for part, missing in [("1/2", "part 2"), ("2/2", "part 1")]:
        message = table.refusal("load", "--batch", "a", "--part", part, "--timeout", 2, file)
        assert f"timed out waiting for {missing}" in message
    table.assert_holds([])


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_stopped_writer_is_fenced(table, tmp_path, fault):
    files, rows = write_parts(tmp_path, 3)
    writer, second = (start_part(table, files, part) for part in (1, 2))
    await_message(writer, "waiting for part 3")
    writer.send_signal(fault)

    # This batch takes the label numbers that the writer had given out.
    other = make_rows(500, seed=9)
    table.load("other", write_parquet(tmp_path / "other", other))
    if fault == signal.SIGKILL:
        writer.communicate()
        writer = start_part(table, files, 1)
    writer.send_signal(signal.SIGCONT)
    assert len(acknowledged(start_part(table, files, 3), writer, second)) == 1
    table.assert_holds(rows + other)


def test_loads_go_on_as_two_nodes_die(cluster, tmp_path):
    table = TypedTable(cluster)
    files, rows = write_parts(tmp_path, 3)
    writer, second = (start_part(table, files, part) for part in (1, 2))
    await_message(writer, "waiting for part 3")
    cluster.kill("node-1", "node-2")
    acknowledged(start_part(table, files, 3), writer, second)
    table.load("later", "--again", files[0])

    # Both batches are on all three nodes that were left.
    cluster.start("node-1", "node-2")
    wait_until(lambda: all(node["state"] == "up" for node in cluster.status()["nodes"]))
    cluster.kill("node-0", "node-4")
    table.assert_holds(rows + rows[:1500])
