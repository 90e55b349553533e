# A load couldn't be repeated if a condition's level had a reused name or was dropped

**Found by** a model testing restores.

**How it showed.** The load said "Add that level first", and said so again once it was added.

**Cause.** A renamed level matched by its first name, so the added one was ambiguous, and before it was added the wrong one was tested. A dropped level could have no stand-in at all.

**Fix.** A column that the recorded history renamed or dropped is no repeat of another. A dropped level may be added again for the load.

**Cost.** The operator must then drop it again, as the load says.

**Test.** `test_a_load_can_be_repeated_though_its_tested_level_took_anothers_name` and `test_a_load_can_be_repeated_though_its_tested_level_was_dropped` in tests/cluster/test_restore_removals.py.
