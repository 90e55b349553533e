# A capped length of stay is refused past 2 million times

**Found by** a model testing the connectors.

**How it showed.** `least(discharged - admitted, interval '14 days')` failed with 54000. So did lists of intervals or dates, and some constant zones.

**Cause.** The compiler joins a difference of times only to another, or to NULL. Anything else is tabulated for each different value.

**Fix.** Listed intervals join a difference by their lengths. One that no difference looks like, such as `72 hours` or `1 mon`, must still print and add up as itself. So the code is then twice the length, plus one for those.
A list of times is a comparison with each. A zone may be an interval, or an abbreviation whose meaning has changed.

Two such spellings of one length in one choice, such as `1 mon` and `720 hours`, are still left to PostgreSQL.

**What that broke.** A model testing it found that the gateway's own sort ranked those codes as they are, and that an abbreviation which the zone's data lacks was an hour off before the clocks go back. Both are mended.
It also found an older fault: a time compared with a date past the year 294276 gave NULL, since "no such timestamp" was returned as a NULL one.

**Cost.** None.

**Test.** `test_spellings_far_dates_and_lost_abbreviations_are_postgres_own`, `test_expressions_take_no_list_of_the_times` and `test_aggregates_of_times_run_on_the_nodes` in `tests/cluster/test_timestamps.py`.
