# A withdrawal deleted other people's rows from a shared cohort

**Found by** a model testing rights.

**How it showed.** Withdrawing the integer 7 deleted `007` and `7.A` from the cohort of a text entity of the same name.

**Cause.** Every value was cut at its first point and tried as an integer.

**Fix.** A value counts only if all of it is that number. If a text entity and an integer one have one name, the column's type says which it holds.

**Test.** `test_shared_tables.py`: `test_a_withdrawal_spares_the_cohorts_of_an_entity_of_another_type`.
