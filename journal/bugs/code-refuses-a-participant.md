# `--null 99,999` refused participant 99999

**Found by** a model testing the fixes of the readers.

**How it showed.** A German file that 0.4.0 loaded rightly was refused.

**Cause.** A column of integers settles no decimal mark, so the code had two readings there, and an earlier fix refused both.

**Fix.** An entity can't be NULL, so its ids aren't doubted.

**Cost.** None.

**Test.** `test_no_participant_is_taken_for_a_code`, in `tests/cluster/test_one_reading.py`.
