# A bad value of a setting that needs a restart was accepted

**Found by** a model testing the explorer.

**How it showed.** With `shared_buffers = 256mb`, `status` stayed healthy, and the gateway's next start failed.

**Cause.** `pg_file_settings` has one error for a bad value and for a good one that awaits a restart. Both were excused.

**Fix.** `postgres -C` reads the file as a start would. `pending_restart` wasn't used, since an earlier good value leaves it set.
That missed what only a real start finds, such as a bad cipher or library. So after three failed starts the gateway takes the settings that it last started with, and reports the site's file. It doesn't store that verdict, since the starts may have failed for another reason.

**Cost.** A short process whenever the settings change, if the site has any.

**Test.** tests/cluster/test_refused_site_files.py.
