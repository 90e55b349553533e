# `withdraw --only` deleted a participant from other studies' cohorts

**Found by** a model testing the promises of 0.3.1.

**How it showed.** She left `pilot` and stayed in `visits`, but a cohort drawn from `visits` lost her, so joins missed her facts. Sharing it again lost her again.

**Cause.** A shared table didn't say which table its ids were of, and every list of the withdrawn counted for it.

**Fix.** [It names its tables](../shared-ids.md), and a row goes once she has left them all.

**Cost.** `--only` reads those tables' lists in its commit.

**Test.** `test_leaving_one_study_spares_the_cohorts_of_another` in tests/cluster/test_shared_ids.py.
