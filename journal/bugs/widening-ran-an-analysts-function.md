# A widening ran an analyst's function in the gateway's own session

**Found by** a model testing rights and sharing.

**How it showed.** A view had a constant of a domain with a slow check. `alter` and `user remove` waited for it, and then every analyst's statement failed with 08006.

**Cause.** Parsing the view again ran the check, in the one session that applies rights. That had no time limit.

**Fix.** Views are [retyped](widening-changed-a-views-answer.md), which evaluates nothing. Each of the gateway's statements has a limit of a minute, or of 30 for work on whole shared tables, which has other sessions.
Its sessions also override a site's `idle_in_transaction_session_timeout`, and a `COMMIT` that would roll back is now an error.

**Cost.** None.

**Test.** `test_no_function_of_an_analysts_is_run` in `tests/cluster/test_widened_views.py`.
