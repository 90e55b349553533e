# `min` and `max` are refused over some 12 million live labels

**Found by** a model stressing the limits.

**How it showed.** On a text level of 13 million values, which its limit of 16,777,216 allows, `max(site)` fails with 54000.

**Cause.** Nodes know only labels' numbers, so a request carries the rank of every label, and may have 48 MiB.

**Fix.** Past a million labels, a first request carries only which 64th of the ranks each label is in, at a byte each. The second has the ranks of the 64ths that hold
some group's extreme.

**Cost.** A second scan. If the extremes lie in over 16 of the 64ths, or the statement cuts its groups, all ranks are sent as before.

**Test.** tests/cluster/test_millions_of_labels.py. The case with `HAVING` is expected to fail.
