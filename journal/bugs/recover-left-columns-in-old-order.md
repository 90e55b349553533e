# A gateway that missed a recovery ordered `SELECT *` differently

**Found by** a model fixing [the columns that `recover` left](recover-left-old-columns.md).

**How it showed.** Columns `a` and `b` were added in versions that were lost, and after `recover` in the other order. A gateway that was down for all that kept `a` first.

**Cause.** Columns were matched by name and type.

**Fix.** Each column of a foreign table has its id, name and type as an option. Once a cluster has been recovered, the first column whose option the schema
doesn't have is dropped with all after it, and they are added again in order.

Comparing only the order would take a column that was renamed in SQL for a lost one, and drop the views on all that follow it.

**Cost.** Views on those columns go, as on the gateways that saw the recovery. Columns that an earlier release made are given the option when the gateway starts.

**Test.** `test_columns_that_are_added_again_take_their_new_order` in tests/cluster/test_recovered_schemas.py.
