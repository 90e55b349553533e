# Open: rows that a deferred trigger copies have no sources

**Found by** a model testing the fixes.

**How it shows.** ana may read `visits`, and cy, of the same team, may not. An `INITIALLY DEFERRED` constraint trigger on `team.t` inserts each new row into `team.history`. ana fills `team.t` from `visits`. cy is refused `team.t`, but reads all of `team.history`. If the trigger isn't deferred, cy is refused both.

**Cause,** from reading the code. The block in which deferred triggers run starts with no sources. See [how a table gets them](ordinary-tables-showed-hidden-facts.md).

**Test.** `test_a_deferred_triggers_copy_is_hidden_like_its_source` in tests/cluster/test_rows_keep_their_origin.py is expected to fail.
