# A `drop` that had lost its turn deleted a later batch

**Found by** a model testing [the fix of the order of commands](retried-load-undoes-a-later-correction.md).

**How it showed.** A drop was paused until `status` no longer listed it. The table was loaded again. The drop woke, and removed it.

**Cause.** A drop was taken to commute with everything, since the table ends up gone either way. But in their order of arrival the load would have been refused, and not acknowledged.

**Fix.** A drop that has been overtaken is refused. So is a `create` or `release create` whose name has been dropped since it began.

**Cost.** The operator must run it again.

**Test.** `test_one_that_is_paused_before_its_commit_undoes_no_later_one` in tests/cluster/test_lost_answers.py.
