# With column grants to many analysts, any change of users stopped them all for a minute

**Found by** a model testing rights.

**How it showed.** With 300 analysts in a group that had 418 columns of a table, `user password` took 65 CPU seconds on each gateway, and statements failed with 08006 meanwhile.

**Cause.** Every change revoked and granted every table for every user, and a group's grants were given to each member. Each of those statements rewrote the list of every column.

**Fix.** A group's grants go to its role. The gateway compares PostgreSQL's lists with the wanted ones, and changes only those that differ, with one statement for all the roles that change alike.

**Cost.** A role that the administrator puts in a group by SQL has the group's grants, until the next change of users takes it out.

**Test.** `test_a_change_rewrites_only_the_rights_that_differ` in `tests/cluster/test_lost_rights.py`.
