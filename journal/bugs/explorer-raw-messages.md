# The explorer misreported what was saved or refused

**Found by** a model testing the explorer in a browser.

**How it showed.** After Save the title stayed "New cohort", and after Delete "Saved" remained. A cohort in use gave "Use DROP ... CASCADE", and one that named itself "infinite recursion". A refused table had no Try again.

**Cause.** The message was the last request's outcome, and errors were PostgreSQL's own.

**Fix.** "Saved" is shown while the catalog has the draft. The two errors have the page's words, and the refusal has the button.

**Cost.** None.

**Test.** `test_the_page_says_what_is_saved_and_why_something_is_not`, in tests/explorer/test_saved_cohorts.py, and `test_a_refused_table_can_be_tried_again`, in tests/explorer/test_fresh_figures.py.
