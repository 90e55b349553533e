# Saving a cohort replaced other work unasked

**Found by** a model testing the explorer.

**How it showed.** A new cohort that was shared took the place of the group's code list of that name. Replace also undid an edit made in SQL while the page was open.

**Cause.** The page judged by its cached catalog, and only of the analyst's own schema.

**Fix.** It looks both names up just before it saves, and asks if either holds something else.

**Cost.** One more request for each save. A change between that and the save is still not noticed.

**Test.** The two tests ending in `is_replaced_only_after_a_question` in tests/explorer/test_saved_cohorts.py.
