# `(id, upper(code)) NOT IN` a cohort exhausted the gateway

**Found by** a model testing composed statements.

**How it showed.** With 30,000 facts and 30,000 rows, it took 2 GiB and failed with 53200.

**Cause.** To tell NULL from false, a second subquery looks for a row that fails no comparison. The cohort's id may be NULL, so that joined every fact to the whole cohort, and compiled a test for each of its rows.

**Fix.** That subquery is now two: the rows with the fact's id, and the rows with none. And no such test is compiled for each row, since a list of labels could never express it.

**What failed on the way.** The split alone left text ids, and pairs with no id, as they were.

**Cost.** The cohort is read once more.

**Test.** `tests/cluster/test_composed_statements.py`: `test_a_pair_is_compared_only_with_a_lists_rows_of_its_id_or_of_none` and `test_a_pairs_function_is_not_evaluated_for_each_row_of_a_list`.
