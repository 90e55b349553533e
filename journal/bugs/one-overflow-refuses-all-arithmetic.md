# One product past 64 bits had a statement's other arithmetic refused

**Found by** a model testing answers.

**How it showed.** Over 2.2 million facts, `sum(cost * weight), sum(cost - paid)` failed with 54000 for the difference, though each sum alone
was answered.

**Cause.** After any overflow, all of the statement's arithmetic went to PostgreSQL, as a look-up of each different input.

**Fix.** It goes there in three steps: products of numerics, then all arithmetic of numerics, and only then the rest. A reply still doesn't
say which expression overflowed, so one of the same step that fits goes along with it.

**Cost.** A statement whose overflow is PostgreSQL's too is compiled and sent twice more before it fails.

**Test.** `test_a_wide_number_leaves_other_arithmetic_on_the_nodes` in `tests/cluster/test_extreme_inputs.py`.
