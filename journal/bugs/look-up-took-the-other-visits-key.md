# A look-up beside a self-join took the other visit's key

**Found by** a model testing the clients and connectors.

**How it showed.** Facts with a `LEFT JOIN` to a look-up table, joined again to the facts on the participant, had the second visit's region under `count(DISTINCT)`, `min`, `max` or `DISTINCT`.

**Cause.** A flat table's column didn't count as reading the scan that its keys read. So that scan was only tested, and when all scans were made one, the key became the other scan's column.

**Fix.** Any joined table's column reads what its keys read, by [the one definition of what a value reads](keys-of-the-tested-side-dropped.md). A flat table's keys must read only the scan that the request makes.

**Cost.** Where both sides are read, the statement runs as steps.

**Test.** `tests/cluster/test_composed_statements.py`: "a look-up beside a self-join" and the three after it.
