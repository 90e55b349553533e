# Three exchanges hashed one key differently

**Found by** a model testing composed statements.

**How it showed.** A large join on a text key lost most of its rows, if it was a later branch of a `UNION ALL` whose first branch had a constant or an expression in that column.

**Cause.** Each exchange's key was encoded to match the first one's. That says nothing of a value that the first lacks, so the second and third could give it different codes, and send it to different nodes.

**Fix.** All the exchanges' values of a key are encoded together, by one dictionary or one merged list.

**Cost.** The gateway encodes a key again for each further exchange.

**Test.** `tests/cluster/test_composed_statements.py`: the two of "three exchanges".
