# One page of the explorer showed two epochs

**Found by** a model testing the explorer in a browser.

**How it showed.** After a load, the search said 3,145 people and the table 3,339. Closing a cell's facts went back from epoch 6 to 5. After a revocation or an outage, the search kept its counts beside the refusal.

**Cause.** Epochs were compared only within one answer, and a page has several.

**Fix.** The page has one epoch. An answer of any other is hidden and read again, and one that a newer has overtaken starts again. A refusal or an outage leaves the page with no epoch, so every figure must be read again.

A model testing that fix found that a withdrawal changes a release, and a policy changes any figure, with no new epoch. So answers are compared by the sum of the latest epoch and the rights' serial number.

Keeping the highest epoch was the first idea. It would never accept a release, or one that is made again at an earlier epoch.

**Cost.** After a load, the first search also reads the pivot again. Each request has one or two more short statements.

**Test.** The two tests that follow a new epoch, and the two that take the search's figures, in tests/explorer/test_fresh_figures.py.
