# A link to a release fails once a column is renamed

**Found by** a model testing the explorer in a browser.

**How it showed.** It said "You may not see this".

**Cause.** A link has its columns' names, and `alter` renames a release's columns too.

**Open.** No fix has been tried. SQL doesn't show a column's earlier names.

**Test.** `test_a_link_to_a_release_outlasts_a_rename`, in tests/explorer/test_open_bugs.py, expected to fail.
