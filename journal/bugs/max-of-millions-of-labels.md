# `min` and `max` are refused over some 12 million live labels

**Found by** a model stressing the limits.

**How it showed.** On a text level of 13 million values, which its limit of 16,777,216 allows, `max(site)` fails with 54000.

**Cause.** Nodes know only labels' numbers, so a request carries the rank of every label, and may have 48 MiB.

**Open.** Not tried, for lack of time. Each slice's distinct labels would have to come to the gateway, or the ranks go to the nodes as a file.

**Cost.** None.

**Test.** tests/cluster/test_millions_of_labels.py, expected to fail.
