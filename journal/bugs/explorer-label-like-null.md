# NULL and the label `(missing)` had the same text

**Found by** a model testing the explorer in a browser.

**How it showed.** A download had two rows that couldn't be told apart.

**Cause.** On the page only their style differed.

**Fix.** A label that is spelt like `(missing)` or `(empty)` is quoted, everywhere. A label `Total` is left as it is, since a total always stands before its parts.

**Cost.** None.

**Test.** `test_a_label_is_not_taken_for_a_missing_one`, in tests/explorer/test_exact_figures.py.
