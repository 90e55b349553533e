# A list of ids that was named twice was refused

**Found by** a model testing removals.

**How it showed.** `withdraw --file left/a.csv --file left` failed, saying that facts would count double.

**Cause.** Lists were checked as the files of a load are.

**Fix.** A list may repeat, as its ids may. Another lead, that `--file left` withdraws 3 for `left/id=3/a.csv`, is no bug: programs write a list that is partitioned by its ids so.

**Cost.** None.

**Test.** `test_a_list_may_be_named_twice` and the one after it, in `tests/cluster/test_misread_removals.py`.
