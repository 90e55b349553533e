# The explorer's day began an hour late where midnight repeats

**Found by** a model testing the explorer in a browser.

**How it showed.** For an analyst in Atlantic/Azores, a filter on 25 October 2020 counted 48 facts where `::date` gives 50. The other two went to the day before.

**Cause.** The filter compared with midnight, and PostgreSQL reads a repeated clock time as the later instant.

**Fix.** A day begins at its midnight or after the last microsecond of its eve, whichever is first. The eve alone, which the finder suggested, would be wrong in Nuuk, where 23:59 is skipped.
A cast to a date is refused under `--min-participants`, and arithmetic on a `timestamp` would give a shared cohort its reader's zone. Cohorts that are already saved keep their bounds until they are saved again.

**Test.** tests/explorer/test_days.py has a zone for each of the four ways that clocks change at midnight.
