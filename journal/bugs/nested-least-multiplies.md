# `LEAST`, `NULLIF` and `COALESCE` nested 8 to 10 deep were refused

**Found by** a model stressing the limits.

**How it showed.** They failed with 54000 or 53200, after the backend took twice the memory that it may have.

**Cause.** A choice uses its first argument several times, and terms share nothing on the wire. So each level multiplied the work and the request.

**Fix.** The compiler counts the terms that it makes for an expression. Once they are far more than its text, it gives up, and PostgreSQL evaluates
the whole for each different input. That covers every form that repeats an operand, where new operators on the nodes would have covered three. A
`CASE` whose subject would be copied to over 50,000 nodes is not pushed.

**What failed on the way.** Counting terms alone missed nested `round`, whose look-ups have few terms and a probe each, so visits are counted too. A part
that had passed the limit was still tripled by each level around it. Adding up the sizes of all parts caught long plain sums as well.

**Cost.** Such an expression takes a probe, and has the limit of 2 million different inputs.

**Test.** tests/cluster/test_edges_of_sql.py.
