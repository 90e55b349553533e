# A guest is refused a cohort across two tables of text ids

**Found by** a model testing the explorer. **Still open.**

**How it showed.** Under `--min-participants`, a `count(*) > n`, or an `EXISTS` with a range of dates, over a second table fails with 42501 if the ids are text. With integer ids it is answered.

**Cause.** Tables with text ids aren't sliced alike, so the gateway gathers the second table by participant. The guard against small groups refuses any such scan.

**Fix.** None has been tried. The guard would have to tell rows that only go back to the nodes from rows that the analyst can see, or can count by a limit.

**Test.** `tests/cluster/test_composed_statements.py`: `test_a_guest_may_ask_for_a_cohort_across_tables_of_text_ids`, which is expected to fail.
