# A guest's top rows were the first in the alphabet

**Found by** a model testing the explorer.

**How it showed.** A top 5 under a parent kept drugs of 45 people, and left out one of 1,603.

**Cause.** Below the first level, rows were ranked by totals that one small cell had masked.

**Fix.** Such rows are ranked by a statement without their parts. Its figures aren't shown.

**What that left.** A model testing it found that rows were ranked only where some had to be cut, so the first level and short lists kept the alphabet's order. The statement also named every parent, and with 5,000 long labels passed the limit on a request. It now has the conditions of the statement that gave the rows.

**Cost.** One more statement for each level that needs it.

**Test.** tests/explorer/test_ranks_and_periods.py.
