# Two totals of one subquery read different rows

**Found by** a model testing composed statements.

**How it showed.** `LATERAL (SELECT sum(paid), sum(owed) FROM first WHERE clinic = v.clinic)` gave totals that no rows add up to, where `first` was a `DISTINCT ON` with ties.

**Cause.** Each column became a look-up with its own copy of the `FROM`. Entity aggregates break ties by the columns that are read, so the copies chose differently.

**Fix.** Where an order can change the rows, each look-up reads the same table of all the totals. Equal arguments are evaluated once.

**What failed on the way.** At first such a subquery wasn't decorrelated at all. That took a request for each outer row, and a model testing the fix got 54000 on 5 million facts.

**Cost.** None was seen.

**Test.** `tests/cluster/test_composed_statements.py`: "two totals of one choice among ties".
