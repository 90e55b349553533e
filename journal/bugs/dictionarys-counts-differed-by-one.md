# A guest's dictionary showed counts that differed by one

**Found by** a model testing the explorer.

**How it showed.** 900 people had a height, and 899 a BMI.

**Cause.** Each column was checked only against the total.

**Fix.** Columns whose counts differ by less than the threshold are masked.

**Cost.** More of a guest's dictionary is masked.

**Test.** `test_a_guest_sees_no_two_columns_that_differ_by_a_few_people` in tests/explorer/test_dictionary.py.
