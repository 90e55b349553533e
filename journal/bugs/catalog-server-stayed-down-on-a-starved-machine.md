# A catalog server stayed down on a starved machine

**Found by** the tests, once, at a load of 350. Its log was not kept, so these causes come from reading its watcher and etcd 3.4.16. Which of them struck is unknown.

**How it showed.** After `start`, one server of five had ended, and needed a second `start`. Under systemd it would have been started again.

**Cause.** A server chooses its way in from what the others answer, and etcd ends if that turns out wrong. [Its watcher](catalog-servers-stayed-out.md) started it again after only two such ends.

| End | Before | Shown |
|---|---|---|
| Its id is turned away | The watcher asked each of the others once, for half a second, and took silence for no | Yes |
| None of the others answers as it joins | Not started again | Yes |
| None answers its second question, of their versions | The same | From reading |
| It began as a founder, since the others were too slow to say that its seat was used | The same | From reading |
| It began on an old or empty disk, since their leader was too slow to answer. That leader's first message makes etcd panic | The same | From reading |

**Fix.** The watcher knows all of those ends, and awaits a slow answer for 30 s. A watcher that has ended its server and started another now stops, so that it can't start a third.

**Tried and left.** Starting again after any fatal message would loop on a taken port or a damaged disk. The watcher isn't etcd's parent, so no exit status tells it a refusal from a kill.

**Cost.** More depends on etcd's wording. A server whose peer port is walled off keeps trying, as it does under systemd.

**Tests.** `test_a_server_starts_again_if_the_others_fall_silent_as_it_joins` and `test_a_server_starts_again_if_those_that_turn_it_away_are_slow` in tests/cluster/test_blank_catalog_hosts.py. Without the fix, each ends with that server down.
