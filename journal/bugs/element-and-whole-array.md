# With ties, `a[1]` wasn't the first element of `a`

**Found by** a model testing SQL.

**How it showed.** Beside a second list in another order, an element differed from its own array. Two readers of a `WITH` query with one ordered list
summed different rows.

**Cause.** [The earlier fix](array-elements-from-two-sorts.md) gave elements one numbering, but the whole array was sorted again, from the rows as the
last window left them. And a query with a single list was inlined as if PostgreSQL and the nodes settled ties alike.

**Fix.** A list whose order has a numbering is sorted by that. A `WITH` query with any ordered list is inlined only if steps take every copy.

**Cost.** Otherwise such a query is stored, and its rows come to the gateway.

**Test.** tests/cluster/test_element_and_whole_array.py.
