# Open: a snapshot's second run takes its table out of the cluster

**Found by** a model testing the clients. It wrote dbt's statements for a snapshot from memory, and didn't run dbt.

**How it shows.** The first run makes a derived table whose row id is a hash of the participant and a time. The second fills a staging table with `insertions UNION ALL updates`, where an update carries the old row's id, joined on the participant. It then updates the snapshot and inserts into it.

That commits, with a warning. The snapshot is then on one gateway's disk only, and in no later backup, though its history can't be rebuilt from the facts. Other gateways give 42P01.

**Cause,** by reading. `postgres/saved/id_tracer.cc` loses the hash's origin across the join and `UNION ALL`, so the column is labelled `hidden ids` where it should be `from ids`. `Edits::Change` then commits a drop of a table that had been saved.

**Ideas, not tried.** Keep `from ids` across a join that equates both sides' ids, and across a union whose branches all have it. Refuse a write that would take a saved table out of the cluster.

**Test.** `test_a_snapshot_stays_in_the_cluster_after_its_second_run` in tests/cluster/test_work_not_undone.py is expected to fail. It passes if the staging table has only the insertions.
