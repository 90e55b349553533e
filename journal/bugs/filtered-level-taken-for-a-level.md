# A filtered level was taken for the level

**Found by** a model testing queries.

**How it showed.** A participant's `max`, `lag` or key was `CASE WHEN code LIKE 'I%' THEN code END`. A `LIKE` on the result crashed the backend, which ended every session of the gateway.
After a retraction whose label a release had kept, a user's function of it gave NULL for a live label.

**Cause.** Steps noted that all its values are members of the level, and readers concluded that it has the dictionary's codes. But an expression of one level is tabulated, and gets codes of its own.

**Fix.** `Compiler::LevelOf`, which all those readers now ask, gives a level only for a column that is encoded as that level is.

**Cost.** An expression of such a column may need a probe for its values.

**Test.** `tests/cluster/test_recoded_steps.py`.
