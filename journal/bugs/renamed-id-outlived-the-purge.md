# An id in a renamed column, or before a colon, outlived its withdrawal

**Found by** a model reviewing 0.3.1.

**How it showed.** Under *purged*, the group still read a withdrawn participant's row in a table shared with `participant_id AS id`, and in one with `{100234:01}`.

**Cause.** Ids were found by guessing from names and values.

**Fix.** [Such a table is refused or set aside](../shared-ids.md), unless it says whose ids it holds.

**Cost.** Some calls of `share` need `ids`.

**Test.** `test_a_renamed_id_is_refused_with_the_words_that_declare_it` and `test_the_first_entity_sets_aside_what_may_hold_its_ids` in tests/cluster/test_shared_ids.py.
