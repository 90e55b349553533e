# A guest is refused a cohort across two tables of text ids

**Found by** a model testing the explorer.

**How it showed.** Under `--min-participants`, a `count(*) > n`, or an `EXISTS` with a range of dates, over a second table fails with 42501 if the ids are text. With integer ids it is answered.

**Cause.** Tables with text ids aren't sliced alike, so the gateway gathers the second table by participant. The guard against small groups refuses any such scan.

**Fix.** The masking marks a cohort's tables, whose conditions it has proved silent, and their rows may be gathered. A guest's own `max_streamed_rows` is ignored, since it could count them.

**Cost.** None.

**Test.** `test_a_guest_may_ask_for_a_cohort_across_tables_of_text_ids`, in tests/cluster/test_composed_statements.py.
