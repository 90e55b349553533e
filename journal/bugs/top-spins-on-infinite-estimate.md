# A top-N by a long CASE spun for ever in the gateway

**Found by** a model testing answers.

**How it showed.** With 80 arms, a gateway's thread kept a core and a pin, and no cancel ended it.

**Cause.** The estimate of a key's values was the product of its arguments', which reached infinity. A loop then shrank a factor until that
many digits fitted a word.

**Fix.** A key has at most 2^64 values, and the estimate of groups is capped too.

**Test.** `test_a_top_by_a_key_that_names_a_measure_eighty_times` in `tests/cluster/test_extreme_inputs.py`.
