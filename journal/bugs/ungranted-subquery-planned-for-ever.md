# A user without a grant could keep the planner busy until the gateway's memory was gone

**Found by** a new test of rights on every form of join.

**How it showed.** `cost > (SELECT avg(cost) ... same code)`, from a user who may not read the table, took a minute and all of the gateway's memory, and failed with 53200
in place of 42501.

**Cause.** A table that the user may not read is never gathered, so the plan was refused, naming the subquery's table as the part to leave out. Decorrelation makes
that table anew for each plan, so no later plan knew it again.

**Fix.** Any refusal within a decorrelated subquery names the part around it.

**Cost.** None.

**Test.** `tests/cluster/test_repartitioning.py`: `test_rights_apply_to_both_sides`.
