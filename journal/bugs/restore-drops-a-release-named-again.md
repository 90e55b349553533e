# A restore dropped a release that had been named again

**Found by** a model testing caches.

**How it showed.** A release was named, dropped and named again within one second. A restore into that cluster left it out, with the facts that only it kept. A standby also went on listing a release that its source had dropped, and refused the next one of that name.

**Cause.** A release was known by its name, epoch and second. A backup didn't list dropped releases.

**Fix.** A release has a [stamp](../forked-histories.md), and a backup lists the dropped ones. One that the cluster still has is never taken for dropped, which also covers those that 0.4.0 named.

**Cost.** None.

**Test.** `test_a_release_is_not_taken_for_a_dropped_one_of_its_name` in tests/cluster/test_restore_removals.py.
