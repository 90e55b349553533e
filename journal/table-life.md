# A model of one table's life

Marks, releases, dropped columns and restores each had tests, but few of their combinations did. The [history checker](fault-check.md) judges neither changes of columns, nor rights, backups or what is left on the disks.

| Option | Verdict |
|---|---|
| Extend the simulator | It has no PostgreSQL, where grants and types are applied |
| Extend the history checker | Its oracle needs one schema, and epochs that only go forward |
| One operator at a time, beside a list of rows | Chosen. A backup is a copy of the model, to which every lasting removal is applied too |

Labels are searched for as text. Measures are packed, so a traced measure's values all lie just above a number of its own, which every run and cube must store as a base or a bound.
The search must also find all that should be there, so a change of format can't blind it.

## What it found

Nothing in the product. Fifteen seeds were started, at a load average of about 200. Three ran to their end, one of them for three rounds. The others stopped early, most of them for the test's own mistakes, such as these:

- Filling a disk again just after its reserve had been used took that room too, so a commit failed.
- `optimize` refuses during a purge, and just after a full disk has been emptied.

Later, 21 fresh seeds all passed, 18 of them for two rounds. The last three were on 0.4.0. Eleven ran on code that [read the wrong rows](bugs/wholly-marked-fragment.md) beside a wholly marked fragment, which these small runs never have.

That is now reached by design. `tests/table_life/shaped.py` picks people whose hashes share their first bits, so that a batch is one run with years of exact sizes.
Its four tests take two minutes, and found nothing new. With each old fix taken out, the fragment's bug made a statement spin, and the [run's](bugs/sets-outlived-a-marked-run.md) counted 8 people for 22.

`test_killed_purge.py` removes facts on full disks, and kills the leader and a node at three moments of each change of the purge, 18 times in all. It found nothing. Two versions of it never let the purge end,
since they took a commit's notice for the commit. Cuboid parts of exactly 131,072 cells, and sums of doubles near their ends, were not tried.

Directed trials found three bugs that the model can't reach, since it has no views and never restores a backup's rights: a [policy](bugs/restored-policy-tests-another-column.md), a [view](bugs/drop-broke-views-under-column-grants.md) and a [stored row](bugs/stored-row-blocks-widening.md).
