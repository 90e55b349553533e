"""Spoils a sound record in one way at a time. The check of the right promise must reject each."""

import contextlib
import copy
import io
from collections.abc import Callable

from final_check import notes

from history import oracle
from history.record import Answer, Record, Rows, Statement
from release_check import judging, ledger
from release_check.judging import Records

KEPT = 40  # Statements of each kind, so that a check takes seconds.
SPOILERS: list[tuple[str, Callable[[Records], None]]] = []


def breaks(promise: str) -> Callable[[Callable[[Records], None]], None]:
    return lambda spoil: SPOILERS.append((promise, spoil))


def _last(record: Record) -> Statement:
    answered = (one for one in reversed(record.statements) if one.answer is not None)
    return next(one for one in answered if len(record.answers[one.answer or 0].rows) > 1)


def _give(record: Record, statement: Statement, change: Callable[[Rows], Rows]) -> None:
    rows = copy.deepcopy(record.answers[statement.answer or 0].rows)
    statement.answer = len(record.answers)
    record.answers.append(Answer(change(rows)))


def _replay_the_first(record: Record) -> None:
    """A true answer of an early epoch comes again at the end."""
    stale = copy.copy(next(one for one in record.statements if one.epoch and not one.pinned))
    stale.start = record.statements[-1].end + 0.001
    stale.end = stale.start + 0.001
    record.statements.append(stale)


def _last_ledger() -> list[str]:
    return notes["ledgers"][-1]["row"]


@breaks("answers equal the raw facts")
def a_row_is_missing(records: Records) -> None:
    _give(records.main, _last(records.main), lambda rows: rows[1:])


@breaks("answers equal the raw facts")
def a_digit_is_added(records: Records) -> None:
    _give(records.main, _last(records.main), lambda r: [[*r[0][:-1], f"{r[0][-1]}1"], *r[1:]])


@breaks("answers equal the raw facts")
def old_facts_have_a_new_epoch(records: Records) -> None:
    _replay_the_first(records.main)
    records.main.statements[-1].epoch = records.main.statements[-2].epoch


@breaks("no older epoch after a newer")
def an_older_epoch_is_read(records: Records) -> None:
    _replay_the_first(records.main)


@breaks("each change has one epoch")
def a_lost_batchs_epoch_is_given_again(records: Records) -> None:
    loads = [one for one in records.main.attempts if one.kind == "load" and one.epoch]
    records.main.attempts.append(copy.copy(loads[-1]))
    records.main.attempts[-1].subject = "lost"


@breaks("each change has one epoch")
def a_batch_is_loaded_twice(records: Records) -> None:
    loads = [one for one in records.main.attempts if one.kind == "load" and one.epoch]
    records.main.attempts.append(copy.copy(loads[3]))
    records.main.attempts[-1].epoch = oracle.Timeline(records.main).last + 1


@breaks("no command is overtaken")
def an_old_correction_commits_late(records: Records) -> None:
    late = [one for one in records.main.attempts if one.subject in notes["keys"] and one.epoch][-1]
    for attempt in records.main.attempts:
        attempt.start = -9 if attempt.subject == late.subject else attempt.start


@breaks("queries continue")
def a_statement_fails_in_a_calm(records: Records) -> None:
    window = max(records.main.windows, key=lambda one: one.end - one.start)
    failed = Statement(0, window.gateway, 0, window.start + 0.1, window.start + 0.2, error="08006")
    records.main.statements.append(failed)


@breaks("a release changes only by withdrawals")
def a_release_changes(records: Records) -> None:
    read = next(one for one in records.main.release_reads if one.answer is not None)
    _give(records.main, read, lambda rows: [*rows, rows[0]])


@breaks("nothing saved is lost, stale or partial")
def a_saved_table_goes_back(records: Records) -> None:
    last = records.main.saved_reads[-1]
    last.rows = next(r.rows for r in records.main.saved_reads if r.table == last.table and r.rows)


@breaks("a saved table stays")
def a_saved_table_vanishes(records: Records) -> None:
    records.main.saved_reads[-1].rows, records.main.saved_reads[-1].error = None, "42P01"


@breaks("transactions of several gateways")
def an_update_is_lost(_: Records) -> None:
    _last_ledger()[0] = _last_ledger()[0].rpartition(" ")[0] + " 0"


@breaks("transactions of several gateways")
def a_commit_is_lost_whole(_: Records) -> None:
    move = next(n for n in range(len(notes["moves"]) + 1, 10**9) if not ledger.is_marked(n))
    notes["moves"].append({"move": move, "outcome": "committed", "start": 1, "end": 2})


@breaks("transactions of several gateways")
def a_refused_commit_shows(_: Records) -> None:
    next(one for one in notes["moves"] if one["outcome"] == "committed")["outcome"] = "refused"


@breaks("rights hold")
def a_revocation_is_ignored(_: Records) -> None:
    for state in notes["rights"]:
        state["granted"] = False


@breaks("rights hold")
def a_policy_is_ignored(_: Records) -> None:
    for state in notes["rights"]:
        state["rows"] = "region = 'r4'"


@breaks("a standby follows its backups")
def the_standby_goes_back(records: Records) -> None:
    _replay_the_first(records.standby)


@breaks("a standby follows its backups")
def the_standby_misses_a_row(records: Records) -> None:
    _give(records.standby, _last(records.standby), lambda rows: rows[1:])


@breaks("a standby follows its backups")
def a_promotion_loses_a_move(_: Records) -> None:
    notes["promoted"]["saved"][-2].pop()


@breaks("purged facts are on no disk")
def a_purge_leaves_a_label(records: Records) -> None:
    """It takes a live label's batch for retracted."""
    last = oracle.Timeline(records.main).last
    retraction = copy.copy(records.main.attempts[0])
    retraction.kind, retraction.epoch = "retract", last + 1
    records.main.attempts.append(retraction)


@breaks("a backup can be restored")
def a_restore_misses_a_row(_: Records) -> None:
    notes["restored"][0][1][1].pop()


def falsify(records: Records) -> bool:
    """Returns whether any was missed."""

    def verdicts(judged: Records) -> dict[str, list[str]]:
        with contextlib.redirect_stdout(io.StringIO()):
            return judging.violations(judged)

    main = records.main
    for events in (
        *(one.statements for one in vars(records).values()),
        main.release_reads,
        main.saved_reads,
        notes["ledgers"],
    ):
        events[:] = events[::-1][:: max(1, len(events) // KEPT)][::-1]
    for record in vars(records).values():
        wanted = {one.answer for one in [*record.statements, *record.release_reads]}
        record.answers = [one if n in wanted else None for n, one in enumerate(record.answers)]
    sound, before, missed = copy.deepcopy(notes), verdicts(records), 0
    print(f"as recorded: {[*before] or 'no violation'}")
    for promise, spoil in SPOILERS:
        if "without releases" not in notes and promise.startswith(("purged", "a backup")):
            continue
        notes.update(copy.deepcopy(sound))
        spoil(spoilt := copy.deepcopy(records))
        new = [
            line
            for line in verdicts(spoilt).get(promise, [])
            if line not in before.get(promise, [])
        ]
        missed += not new
        print(f"{spoil.__name__}: {new[0][:110] if new else 'MISSED'}", flush=True)
    return missed > 0
