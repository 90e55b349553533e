# A long `group join` was refused by the removal of any user

**Found by** a model testing loads and shares.

**How it showed.** `group add` or `group join` with 46 users or more said that it had lost its turn, if somebody whom it didn't name was removed meanwhile.

**Cause.** etcd takes only 128 guards, so so many users shared one topic, on which every removal was noted.

**Fix.** Each user has a topic. Those that don't fit are read in further requests, each time that the edit is made. They need no guard: a removal commits, so the edit is then made again.

**Cost.** One more read of the catalog for each hundred users.

**Test.** `test_a_long_list_of_members_yields_only_to_the_removal_of_its_own` in tests/cluster/test_order_of_arrival.py.
