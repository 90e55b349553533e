# `shellcube.share` dropped a column's collation

**Found by** a model testing from the manual alone, and by one testing rights.

**How it showed.** A shared code list selected other facts than its author's table did.

**Cause.** Only each column's name and type were recorded.

**Fix.** A built-in collation is kept. A user's own is refused, as in a shared view, since other gateways lack it.

**Test.** `test_shared_tables.py`: `test_a_column_keeps_its_collation_or_is_refused`.
