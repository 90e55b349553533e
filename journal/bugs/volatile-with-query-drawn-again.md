# A WITH query that calls random() was drawn again for each outer row

**Found by** a model testing SQL through the public interfaces.

**How it showed**: Ten folds of a random split didn't add up to the participants.

**Cause**: A volatile `WITH` query with one reader was inlined, though that reader ran many times, with a new seed each time.

**Fix**: Nothing volatile is pushed within a correlated, lateral or recursive query. The `WITH` query is then stored, as in
PostgreSQL, and is itself pushed once.

**Cost**: Its rows come to the gateway.

**Test**: `test_random_draws.py`.
