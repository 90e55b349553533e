# A later exchange made `ntile`'s tiles unequal

**Found by** a model testing composed statements.

**How it showed.** `ntile(4)` across participants, with ties, over exchanged rows that were then joined to other exchanged rows, gave tiles of different sizes.

**Cause.** Ties are settled by lots, which follow from the hash of a row's keys. The cuts are probed at once. A later exchange then changed the keys' encoding, so the request drew other lots.

**Fix.** `ntile` may span an exchange's keys only if all the plan's exchanges lie below it.

**Cost.** In such a statement, the tiles are computed by themselves, and PostgreSQL makes the later join.

**Test.** `tests/cluster/test_composed_statements.py`: "tiles below a later exchange".
