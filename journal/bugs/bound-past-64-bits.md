# A numeric compared with a large bound matched nothing

**Found by** a model testing SQL.

**How it showed.** With two `numeric(18,9)` measures, `WHERE dose * weight > 10` matched no row. So did lists, joins and a participant's
`sum(...) > 1e19`. It took a bound that passes 64 bits at the result's scale. 0.3.0 has it too.

**Cause.** A numeric is known to pass 64 bits only when the nodes overflow. No 64-bit value passes such a test, so it was folded to false, the
arithmetic was never sent, and nothing overflowed.

**Fix.** A test against such a bound always computes its value, so an overflow leaves the arithmetic to PostgreSQL as usual. A join that drops a row for
such a key first has the nodes compute the facts' key.

**Cost.** Such a test reads its column, even a stored one. Such a join takes one more scan. Where the value does overflow, the limits of PostgreSQL's
look-ups apply.

**Test.** tests/cluster/test_bounds_past_64_bits.py.
