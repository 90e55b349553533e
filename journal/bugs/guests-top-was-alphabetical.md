# A guest's top rows were the first in the alphabet

**Found by** a model testing the explorer.

**How it showed.** A top 5 under a parent kept drugs of 45 people, and left out one of 1,603.

**Cause.** Below the first level, rows were ranked by totals that one small cell had masked.

**Fix.** Such rows are ranked by a statement without their parts. Its figures aren't shown.

**Cost.** One more statement for each level that needs it.

**Test.** tests/explorer/test_ranks_and_periods.py.
