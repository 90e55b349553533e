# One statement could subtract its way to one person

**Found by** a model reading the masks while mending another leak.

**How it showed.** `sum(cost) - sum(cost) FILTER (WHERE ward <> 'a3')` gave a guest the cost of that ward's one man. So did two grouping sets, and the counts of `shellcube.members` gave his visits. `median` was one or two facts' value by its nature.

**Cause.** Each value was checked for its own participants, and totals for masked parts. Nothing checked by whom two large values differ.

**Fix.** [Differences are checked too](../masked-totals.md#filters). `median` is refused again, as it was before 0.4.0: showing it only where enough people have that very value would mask nearly all. `shellcube.members` gives a guest no counts, and `compare` checks those by whom its cohorts differ.

**Cost.** More distinct counts for overlapping `FILTER`s, one more grouping set for sets that aren't nested, and more masked values.

**Test.** `test_large_aggregates_of_a_row_do_not_differ_by_one_person` and the three after it, in tests/cluster/test_small_counts.py.

**What the first fix missed.** A model testing it got round it by a view that has a column twice, by `count(column)` beside a `FILTER`, by `find_members` beside a count, and by parameters, which hid that one filter implies another. Those are mended, in the same tests.
