# Two totals of one subquery read different rows

**Found by** a model testing composed statements.

**How it showed.** `LATERAL (SELECT sum(paid), sum(owed) FROM first WHERE clinic = v.clinic)` gave totals that no rows add up to, where `first` was a `DISTINCT ON` with ties.

**Cause.** Each column became a look-up with its own copy of the `FROM`. Entity aggregates break ties by the columns that are read, so the copies chose differently.

**Fix.** `MayCopyRows` allows copies only where no order can change the rows. A count, which took a second copy to tell it whether there were rows, then does with one.

**Cost.** Several totals over a `DISTINCT ON`, a `LIMIT` or a window, correlated by another key than the participant, take a request for each outer row.

**Test.** `tests/cluster/test_composed_statements.py`: "two totals of one choice among ties".
