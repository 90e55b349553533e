# Removals across histories that have parted

A restore repeats what was removed after its backup. Up to 0.4.0 it found a column by its name, a condition's batches by their epochs, and a release by its name, epoch and second.
All three recur once a standby is changed, or a cluster goes back. Five bugs had this cause, and random histories that never forked found none of them.

## Stamps

| Option | Verdict |
|---|---|
| A random id for each batch, column and release | It tells them apart. But a load that is repeated after a restore is another commit of the same facts, and a removal must reach it only if it came later |
| A removal reaches only the commits that its cluster had seen | A batch that both a source and its standby loaded comes back after one retracts it |
| Clocks alone | One that is set back reorders a single cluster's deeds |
| **A hybrid clock** | Chosen. It is the time in nanoseconds, but always above all that the cluster has given out or restored. It serves as the id too |

With a standby's clock ten minutes ahead, both clusters loaded one batch, the source retracted it, and restoring the standby's backup there brought it back. Every stored byte is as if the standby had loaded it ten minutes later, when it must stay.

A condition could list its batches. With a retraction each night, the state would then grow with the square of the nights. So it has a range of numbers, and the table's record has the log that gives those a meaning.
A restored table no longer logs the conditions that were repeated on it. The cluster keeps the records, and those that a backup has were all weighed when its table was restored.

## Corrections

A correction's keys are facts about participants, and leave with its purge.

| Option | Verdict |
|---|---|
| Keep the keys, or their hashes | A date and a drug are soon guessed from a hash. They would outlive a withdrawal and a drop, and a back-fill would keep 8 bytes for each fact of the table |
| Read the keys from the correction's rows in a later backup | Those rows may have been retracted since |
| **Compare the batches that both backups have** | Chosen. A correction takes every fact with one of its keys, so a saved fact stays just if the later table still has its key in those batches. Labels keep their numbers, so no dictionary is read. It works for the backups of 0.4.0 too |

The price is that a correction which no backup has can't be repeated. The restore is then refused until the operator asks for the old facts.

## The model

`tests/forked_histories.py` plays two clusters. Its model gives every fact and column a number, and keeps each removal as the set that it took.
It predicts the columns' names. A fact that had already gone from its table when a removal ran may or may not be taken by it once it is back.
