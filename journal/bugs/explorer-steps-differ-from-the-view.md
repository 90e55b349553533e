# A saved cohort's steps could stand for other people than its view

**Found by** a model testing the explorer's fixes.

**How it showed.** After a column's name had passed to another, Edit and Replace turned 100 people into 30. The page also said "Saved" of steps that now gave other SQL.

**Cause.** The view follows its columns, but the steps in its comment have names, and were never compared with it.

**Fix.** The comment also has the SQL that the steps gave, and the view's text at that time. "Saved" needs both to be unchanged. Otherwise the page says that they may differ, and Replace asks first.

The steps themselves still have the old names. Following a rename would need the columns' ids in SQL.

**Cost.** Saving takes a second request. The comment has a new form, and 0.4.0's is still read.

**Test.** The last test of tests/explorer/test_saved_cohorts.py, and the one of 0.4.0's view.
