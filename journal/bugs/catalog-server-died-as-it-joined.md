# A catalog server died as it joined, and stayed down

**Found by** a model testing the operator's tools.

**How it showed.** Two servers with no data started among others that were restarting. In 3 rounds of 130, etcd ended with "member count is unequal", and needed a second `start`.

**Cause.** [Its watcher](catalog-servers-stayed-out.md) compared the seats only after etcd had ended, when their number could be right again. It never did so for a server that joined as a learner.

**Fix.** The watcher looks for etcd's own refusal in what it has logged since this start.

**Cost.** That depends on etcd's wording, which the test would show to have changed.

**Test.** `test_a_server_starts_again_if_the_seats_change_as_it_joins` in tests/cluster/test_blank_catalog_hosts.py.
