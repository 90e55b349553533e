# The first row had a running total of several rows

**Found by** a model testing composed statements.

**How it showed.** Where `row_number() OVER w = 1`, `sum(cost) OVER (w ROWS UNBOUNDED PRECEDING)` had several rows in it. It took ties in the order, and another window that sorted otherwise.

**Cause.** `first_rows` chooses the first row in a step of its own, unless another window function depends on the order of ties. It overlooked that an aggregate does too, over a frame of rows.

**Fix.** It is applied only if every other window is an aggregate that the order of ties can't change.

**Cost.** Such a statement numbers all its rows.

**Test.** `tests/cluster/test_composed_statements.py`: "a running total in the first row".
