# A restore left withdrawn participants in derived tables

**Found by** a model testing the operator's tools, twice. No earlier release had derived tables.

**How it showed.** `status` said `purged`, and a derived table answered with the participant:

- after failing back to a cluster that kept its own derived tables, from a backup that had the withdrawal;
- after a restore of a backup in which the source had been dropped, with the withdrawal in a notice.

**Cause.** Derived tables were reached only by repeating the later withdrawals of each restored table. `restore --table` also threw those marks away.

**Fix.** The restore's commit takes all whom the new state has withdrawn from every derived table, by the rule that ordinary tables follow.
A first try marked only the notices' ids, for sources that weren't restored. It missed the first case, and any column of ids that had been renamed.

**Cost.** Slices that may have had any withdrawn id are written again once. A standby's refresh skips this unless there is a notice.

**Tests.** The last three of `tests/cluster/test_restore_derived.py`.
