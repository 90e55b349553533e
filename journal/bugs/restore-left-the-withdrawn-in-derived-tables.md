# A restore left withdrawn participants in derived tables

**Found by** a model testing the operator's tools, twice. No earlier release had derived tables.

**How it showed.** `status` said `purged`, and a derived table answered with the participant:

- after failing back to a cluster that kept its own derived tables, from a backup that had the withdrawal;
- after a restore of a backup in which the source had been dropped, with the withdrawal in a notice.

**Cause.** Derived tables were reached only by repeating the later withdrawals of each restored table. `restore --table` also threw those marks away.

**Fix.** The restore's commit takes from each derived table all who have left every table, or else all of its sources.

- A first try marked only the notices' ids, for sources that weren't restored. It missed the first case, and any column of ids that had been renamed.
- A second took each source's whole list, by the source's name. A model testing that fix found that it **lost rows:** of people who had left one of two sources with `--only`, or a dropped namesake of the source. It also passed over the tables that a standby had kept.

**Left.** Somebody who has left only one of several sources with `--only` stays, if the cluster kept the table or that source isn't restored. An ordinary table keeps them too.

**Cost.** Slices that may have had any withdrawn id are written again once. A standby's refresh spares the tables that it brings, unless there is a notice.

**Tests.** `tests/cluster/test_restore_derived.py`, from the third on.
