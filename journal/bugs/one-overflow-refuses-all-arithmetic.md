# One product past 64 bits had a statement's other arithmetic refused

**Found by** a model testing answers.

**How it showed.** Over 2.2 million facts, `sum(cost * weight), sum(cost - paid)` failed with 54000 for the difference, though each sum alone was
answered.

**Cause.** After any overflow, all of the statement's arithmetic went to PostgreSQL, as a look-up of each different input. A reply doesn't say which
expression overflowed.

**Fix.** After an overflow, each operation on numerics is tried by a request of its own, and only those that overflow go to PostgreSQL. If that isn't
enough, products go, then all arithmetic of numerics, and only then the rest. Those three steps alone were the first fix, which still refused a
product that fits beside one that doesn't.

**Cost.** After an overflow, there is one more scan for each such operation. A statement whose overflow is PostgreSQL's too is sent three times more
before it fails.

**Test.** `test_a_wide_number_leaves_other_arithmetic_on_the_nodes` in `tests/cluster/test_extreme_inputs.py`.
