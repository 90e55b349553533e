# A gateway that was cut off went on giving shared tables to a removed user

**Found by** a model testing rights.

**How it showed.** Twenty seconds after `user remove`, she logged in there and read a shared cohort. Only statements on facts failed.

**Cause.** Shared tables are ordinary ones, and only a read of facts asked whether the gateway's rights were up to date.

**Fix.** [Every read of a view or a table](open-reads-outlive-group-leave.md) asks. That includes the analyst's own tables, since the login may be what was taken.

**Cost.** A gateway that can't reach the witnesses gives analysts nothing but PostgreSQL's catalogs and temporary tables.

**Test.** `test_a_gateway_that_cannot_learn_of_changes_gives_nothing_that_was_shared` in `tests/cluster/test_lost_rights.py`.
