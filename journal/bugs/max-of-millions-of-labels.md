# `min` and `max` are refused over some 12 million live labels

**Found by** a model stressing the limits.

**How it showed.** On a text level of 13 million values, which its limit of 16,777,216 allows, `max(site)` fails with 54000.

**Cause.** Nodes know only labels' numbers, so a request carries the rank of every label, and may have 48 MiB.

**Fix.** Past a million labels, a first request carries only which 64th of the ranks each label is in, at a byte each. The second has the ranks of the 64ths that hold
some group's extreme.

At first that was not tried if the statement cut its groups, and was given up if the extremes lay in over 16 of the 64ths. Now a request that would be too large is compiled again, and takes
that way in any case. If too many labels are left, up to two more requests cut the parts that hold them 128 times finer.

**Cost.** A second scan, and up to two more where the statement used to be refused.

**What stays.** A participant's own `min` or `max`, or a window's order, over more than 12 million live labels needs every rank, and meets the stated limit of 48 MiB.

**Test.** tests/cluster/test_millions_of_labels.py.
