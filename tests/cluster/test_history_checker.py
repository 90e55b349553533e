"""250 clients are recorded while batches load, and the checker catches what is then planted."""

import gzip
import shutil

import pytest

from harness import wait_until
from history.check import STALL_S, check
from history.commands import Commands
from history.oracle import Oracle, Timeline
from history.record import Answer, Log, Record, Stall, Window
from history.recorder import Traffic
from history.recorder import record as make_record

ANSWERS = "answers equal the raw facts"
RELEASES = "a release changes only by withdrawals"
ORDER = "no older epoch after a newer"


@pytest.fixture(scope="module")
def folder(make_module_cluster, tmp_path_factory):
    cluster = make_module_cluster(gateways=2)
    log = Log(tmp_path_factory.mktemp("record"))

    def span(_):
        wait_until(lambda: cluster.status()["epoch"] >= 20, 240)

    traffic = Traffic(seed=1, clients=250, rate=1e6, load_pause_s=0.2)
    make_record(log, Commands(cluster.program, cluster.folder), traffic, span)
    return log.folder


@pytest.fixture
def record(folder):
    return Record(folder)


def answer_from_other_facts(record, tmp_path, edit):
    """Makes the last epoch's answers what they would be had `edit` changed the first batch."""
    other = Record(shutil.copytree(record.folder, tmp_path / "other"))
    path = other.folder / "batches" / "b0.0.csv.gz"
    header, *lines = gzip.decompress(path.read_bytes()).decode().splitlines()
    path.write_bytes(gzip.compress("\n".join([header, *edit(lines)]).encode()))
    oracle = Oracle(other, Timeline(other))
    for statement in record.statements:
        if statement.start > record.ending.time:
            question = record.header.questions[statement.question]
            statement.answer = len(record.answers)
            record.answers.append(Answer(oracle.answer(question, statement.epoch)))


def earlier_reading(record, statement):
    """The same question at an earlier epoch."""
    alike = (one for one in record.statements if one.question == statement.question)
    return max((one for one in alike if one.epoch < statement.epoch), key=lambda one: one.epoch)


def test_each_answer_of_250_clients_is_exactly_one_epochs(record):
    assert not [statement.error for statement in record.statements if statement.error]
    assert len({statement.client for statement in record.statements}) == 250
    assert len({statement.epoch for statement in record.statements}) > 5
    assert record.release_reads
    assert not [read.error for read in record.release_reads if read.error]
    assert check(record) == {}


def test_a_release_that_gains_a_batch_is_caught(record):
    read = next(read for read in record.release_reads if read.question == 0)
    [[count, *sums]] = record.answers[read.answer].rows
    read.answer = len(record.answers)
    record.answers.append(Answer([[str(int(count) + 100), *sums]]))
    assert list(check(record)) == [RELEASES]


def test_a_release_that_names_another_epoch_is_caught(record):
    record.release_reads[-1].epoch += 1
    assert list(check(record)) == [RELEASES]


def test_a_lost_batch_is_caught(record, tmp_path):
    answer_from_other_facts(record, tmp_path, lambda lines: [])
    assert list(check(record)) == [ANSWERS]


def test_a_slice_counted_twice_is_caught(record, tmp_path):
    def repeat_a_slice(lines):
        return lines + [line for line in lines if int(line.split(",")[0]) % 32 == 5]

    answer_from_other_facts(record, tmp_path, repeat_a_slice)
    assert list(check(record)) == [ANSWERS]


def test_an_older_epoch_is_caught_though_its_answer_is_right(record):
    last = record.statements[-1]
    older = earlier_reading(record, last)
    last.epoch, last.answer = older.epoch, older.answer
    assert list(check(record)) == [ORDER]


def test_an_answer_from_another_epoch_than_it_names_is_caught(record):
    last = record.statements[-1]
    last.answer = next(s.answer for s in record.statements if s.question == last.question)
    assert list(check(record)) == [ANSWERS]


def test_a_transaction_that_leaves_its_epoch_is_caught(record):
    last = record.statements[-1]
    last.pinned = (last.epoch - 1, last.start)
    assert list(check(record)) == [ORDER]


def test_a_commit_that_was_forgotten_and_made_again_is_caught(record):
    first = record.attempts[0]
    second = next(attempt for attempt in record.attempts if attempt.subject != first.subject)
    second.epoch = first.epoch
    assert "each change has one epoch" in check(record)


@pytest.mark.parametrize("fails", [True, False], ids=["failure", "long wait"])
def test_queries_must_continue_only_within_a_window(record, fails):
    last = record.statements[-1]
    if fails:
        last.error, last.answer, last.epoch = "08006", None, None
    else:
        last.end += STALL_S
    assert check(record) == {}
    record.windows.append(Window(last.gateway, last.start, last.end))
    assert list(check(record)) == ["queries continue"]


def test_no_recovery_is_caught(record):
    record.stalls.append(Stall(1, "the cluster does not recover"))
    assert list(check(record)) == ["loads go on, and the cluster recovers"]
