# Two `first_value` calls read different tied rows

**Found by** a model testing composed statements.

**How it showed.** With the same partition and order, but windows that differed in name or frame, they made up a visit that nobody had.

**Cause.** Calls shared their first fact only if they had the same window clause.

**Fix.** They share it if they sort the same rows by the same keys. The participant counts as no key, here or in steps.

**What failed on the way.** At first a window across participants lost that key too, which `test_sql_shapes.py` caught.

**Cost.** None.

**Test.** `tests/cluster/test_composed_statements.py`: "first values of two windows that sort alike".
