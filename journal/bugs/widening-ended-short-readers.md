# An `alter` that renamed and widened ended brief readers' sessions

**Found by** a model testing the fix for [views' widening](widening-changed-a-views-answer.md). 0.4.0 has it too.

**How it showed.** Analysts who only ran reads of a view, of a millisecond each, lost their sessions with 57P01.

**Cause.** A rename raises the serial of the rights. A reader held the view while it waited for that, and the gateway waited for the view before it showed the serial. After a second it ended the reader.

**Fix.** The gateway widens after it has shown the rights.

**Cost.** A statement that reads the column in between fails with 40001, as one just after the commit already did. Another change of rights in that very moment can still cause the old wait.

**Test.** `test_a_rename_is_admitted_before_the_widening_beside_it_waits_for_readers` in `tests/cluster/test_widened_views.py`.
