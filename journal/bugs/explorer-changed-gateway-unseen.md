# The explorer changed gateway unseen

**Found by** a model testing the explorer.

**How it showed.** After one request fell in a restart, a cohort was replaced on the spare gateway, and had its old people again at the next sign-in. Delete dropped a namesake there. Days moved, since the account's time zone wasn't set there.

**Cause.** Any request went to any gateway, though views and `ALTER ROLE` stay on one.

**Fix.** Only the first gateway takes writes, or reads of the analyst's own cohorts. The first fix left those reads out, and a namesake on the spare answered. A session takes its time zone along, and tries the first again after a minute.

**What that broke.** With `--cluster`, each gateway is listed once for each way to verify it, and only the first entry counted as the first gateway. So once the gateways took up a site's certificate, no cohort could be read or saved until the explorer was restarted. It was found by reading, and `test_gateways_with_a_sites_certificate_are_verified_too` shows it. Entries are now compared by address.

**Cost.** No cohort can be saved while the first gateway is down. If it is paused, one request a minute waits five seconds. A session keeps the time zone of its sign-in, even a spare's, so an `ALTER ROLE` needs a new sign-in. It first took the first gateway's whenever it connected there, and its days then moved.

**Test.** `test_a_cohort_is_saved_only_where_it_will_be_found` in tests/explorer/test_saved_cohorts.py. `test_a_lost_gateway_changes_no_time_zone` and the next, in tests/explorer/test_times.py.
