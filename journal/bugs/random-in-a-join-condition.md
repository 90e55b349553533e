# random() in a LEFT JOIN's ON was drawn for each row, not each pair

**Found by** a model testing the clients.

**How it showed**: A visit was paired with all of its participant's visits or with none.

**Cause**: Steps drew the number over the optional side, before the join. They also drew an inner `ON` only after all later joins.

**Fix**: A condition that calls `random()` is pushed only if PostgreSQL too would test it once for each row of the whole `FROM`.

**Cost**: The other forms stream their facts.

**Test**: `test_random_draws.py`.
