# A diverged catalog member was missed past 4 MiB

**Found by** a model reading this journal's open ends.

**How it showed.** With 5 MB of keys, it kept a key that the others had lost.

**Cause.** It read all keys in one request, which etcd's JSON gateway refuses past 4 MiB, and tried again for ever.

**Fix.** It reads two keys at a time, at one revision.

**Cost.** More requests after a whole stop, in the background.

**Test.** tests/cluster/test_old_catalog.py: `test_a_catalog_member_that_kept_one_lost_commit_rejoins[5]`.
