# NULL and the label `(missing)` had the same text

**Found by** a model testing the explorer in a browser.

**How it showed.** A download had two rows that couldn't be told apart.

**Cause.** On the page only their style differed.

**Fix.** A label that is spelt like `(missing)`, `(empty)` or `Total` is quoted, everywhere. The first fix left `Total` alone, since a total stands before its parts. A model testing it showed that headings have no such order.

**Cost.** None.

**Test.** `test_a_label_is_not_taken_for_a_missing_one`, in tests/explorer/test_exact_figures.py.
