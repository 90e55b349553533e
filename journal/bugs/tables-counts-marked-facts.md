# `shellcube.tables` counted facts that were only marked as erased

**Found by** a model testing restores.

**How it showed.** After an erasure on full disks, or a restore that repeated one, `facts` was more than `count(*)` until the runs were rewritten.

**Cause.** It summed the rows of the runs.

**Fix.** While a table has marked rows, the gateway counts its facts as a query would.

**Cost.** One scan for each epoch, in that state only.

**Test.** `test_answers_equal_an_ordinary_tables` in tests/cluster/test_pending_erasure.py.
