# What should a restore of an earlier epoch give?

**The problem.** A restore repeated every later retraction, correction and rename, from any history that the folder or the cluster knew of. So it built a table that no epoch ever was,
and it repeated the mistaken `retract` that an operator wanted undone. It had 47 bugs in 2,480 lines, and two were open. Where two clusters had each changed a table,
[their clocks ordered the changes](forked-histories.md), and [a fast standby revived a batch](bugs/fast-standby-revives-a-batch.md) in silence.

| Option | Result |
|---|---|
| Merge, and ask where only clocks give the order | Tried earlier, and undone: a standby was asked at every refresh |
| The epoch exactly, with nothing left out | Brings back the withdrawn |
| The epoch exactly, less withdrawn participants and dropped columns | Chosen. Both sets only grow, so their union needs no order. The source is about 1,150 lines shorter |

**What is listed.** A retraction or correction refuses the restore, until `--as-it-was`, if it reached a batch that the backup holds. Batches are compared by name and files.
A retraction that reached only later batches changes nothing in the epoch, and gets a note, since repeating those loads now brings their facts back.

**Where the answer is kept.** A cluster's records of undone retractions go into its next backup, and whatever a backup's own records have is settled. A standby's records never reach the source's folder,
so it takes the undone ones out of its records instead. A retraction of a batch has its own id, so retracting it again asks again.

**Wrong guesses.**

- That only the table's last record need be read, which would have needed no stored answer. Retract a batch, restore an epoch from before its load, and then restore one that has it: it would return unasked.
- That policies needed no change. A policy on a later column, which took the name of a renamed one, would have tested the old column once renames were no longer repeated. It now lets nothing be read.

**What it costs.** Operators repeat later retractions and renames themselves. A drop goes by the column's id, and no longer reaches an earlier column whose `alter` was repeated after going back.
A restore that would bring such a column back lists it, and asks for `--as-it-was`.

**Stamps** are now random ids, which tell batches, columns, releases and retractions apart, and order nothing. Backups have format 6, so that software which orders them refuses the folder.

**Tests.** The models of tests/forked_histories.py and tests/table_life follow the new rule. The first no longer leaves any fact in doubt, and checks that a restore asks whenever facts would return.
Tests of repeating retractions, corrections and renames went with that code. test_restore_removals.py tests the undo instead, from each release's backups, and with the command killed before and after its commit.
