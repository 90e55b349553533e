# Tests that had been loosened

A reading of 0.4.0 against 0.3.1 found tests that had been loosened, or couldn't fail. A model that didn't change them has read each again.

| Test | Was | Now |
|---|---|---|
| test_extreme_tables.py | It checked `max` only after the purge | It checks before and after. The plain form passes; with `HAVING` it is still [expected to fail](bugs/replaced-labels-still-count.md) |
| test_late_disks.py | It might edit no record, and pass | It asserts that it edits each. It still forges the half-published version |
| test_unfinished_removals.py | Its search had no control | It first finds the label in a node's files |
| test_rights_of_another_history.py | One kind of lost edit, under a name that claimed more | All seven kinds, and the late gateway. While the catalog survives, nothing need be repeated. Otherwise nobody reads until the operator has [repeated the edits](whole-rights.md) |
| test_restore_namesakes.py | Its expectation was reversed | 0.3.1's is back, after [a fix](bugs/restore-retracts-a-later-load.md) |
| test_lost_disks.py | Seven witnesses must answer, where five did | Unchanged. With five, two empty disks and an old one [served an older epoch](witnesses.md), which the test beside it guards against |
| Expected failures | One wasn't strict, and seven took any failure or any assertion | Each is strict and names its failure, or collection fails. The first such run showed [a crash](bugs/second-try-crashes-a-node.md), whose cause led to [a wrong count](bugs/second-try-counts-a-slice-twice.md) |
| The judge of random statements | Where PostgreSQL's answer varied, it took any value | Each row and cell must be in one of PostgreSQL's runs, with a list's elements as a bag. It now refuses `GARBAGE` for a `string_agg`, and invented rows for a `LIMIT` |

The judge still has the excuses for errors that 0.4.0 added, and its table still has 72 facts.

A test of time-outs failed about one run in a hundred on a crowded machine, since a statement was answered just after the nodes had been paused. `SIGSTOP` stops a
process only once one of its threads runs, so the harness now waits until all have stopped.
