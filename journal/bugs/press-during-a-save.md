# A press of Replace was lost during a save

**Found by** CI, where `test_a_cohort_that_is_made_private_leaves_its_group_or_says_that_it_stays` once got no dialog.

**Cause.** The form said "Saved." whenever the catalog had the draft, and so all through a second save. Its button ignores presses until a save ends, and the form wasn't marked as busy. The test took the first save for done, and pressed too early.

**How it was shown.** Six runs on a machine with a load of 100 all passed, since the browser's driver slowed as much as the gateway. With each request delayed by 200 ms, both of two runs failed in the second turn, on a button with `aria-disabled`.

**Fix.** The form says "Saving…", and is marked as busy, as are the list of cohorts and the sign-in. The tests' `click` waits while its control is disabled.

**Test.** `test_a_save_is_not_called_done_while_its_button_takes_no_press` in tests/explorer/test_misleading_views.py.
