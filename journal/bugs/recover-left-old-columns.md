# After `recover`, gateways kept the columns and tables of the lost versions

**Found by** a model testing the operator's tools.

**How it showed.** A column whose `alter` was lost stayed, as NULL. Declared again with another type, it kept the old one, and gave wrong values.
A lost table that was created again kept its old columns and views on a gateway that had been away.

**Cause.** The mirror took columns only to grow, and matched them by name. Table ids went back with the state.

**Fix.** Once a cluster has been recovered, the mirror drops the columns whose name and type it doesn't have. A statement that meets a column of
another type, before the mirror has caught up, fails with 40001. Table ids leap at a recovery, as versions do.

**What failed on the way.** Dropping every column from the first that differed, in any cluster, cost analysts their views once an
administrator had renamed a column in SQL.

**Cost.** Views on a lost column go with it, and transactions that have read the table are ended. Editing PostgreSQL's catalogs, as
adding a column does, would spare the transactions but leave those views broken.

**Test.** `tests/cluster/test_recovered_schemas.py`
