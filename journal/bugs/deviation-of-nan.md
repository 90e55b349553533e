# A participant's `stddev` of numerics was NULL if a value was NaN

**Found by** a model testing the clients.

**How it showed.** Those participants dropped out of an outer aggregate, where PostgreSQL gives NaN.

**Cause.** The root was rounded to `scale(variance)`, which is NULL for NaN.

**Fix.** The scale has a default.

**Cost.** None.

**Test.** tests/cluster/test_deviation_of_nan.py.
