# Two elements of one `array_agg` could be the same row

**Found by** a model testing the public release.

**How it showed.** With `a[1]`, `b[1]` and `a[2]` in one statement, where `a` and `b` are a participant's arrays in different orders and `a` has ties,
`a[1]` and `a[2]` were one row. Two readers of a `WITH` query disagreed on `a[1]` in the same way.

**Cause.** Each subscript had a sort of its own, whose ties fell as the sort before it had left the rows.

**Fix.** A group's arrays that sort alike share one numbering. A `WITH` query with several ordered lists counts as depending on order, and
a copy of it that needs an element and another order is refused, so PostgreSQL computes it once.

**What failed on the way.** The shared numbering alone left the `WITH` query wrong, since it was inlined as if all its copies had to agree.

**Cost.** Such a `WITH` query, read twice, may bring its rows to the gateway.

**Test.** `tests/cluster/test_elements_of_arrays.py`.
