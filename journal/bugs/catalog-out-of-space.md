# etcd's NOSPACE alarm stopped all changes for good, while `status` was healthy

**Found by** a model comparing the product with its dependencies' manuals.

**How it showed.** With the alarm raised, every load and `revoke` failed, even after compaction and a restart. Sharing could reach the quota in eight minutes.

**Cause.** Nothing defragmented or disarmed, history was dropped only by age, and the check of a member ignored its errors.

**Fix.** Every controller, since none can be elected under the alarm, compacts once 512 MiB are in use. On the alarm it also defragments each member and disarms. Until then the members are not healthy.
A site's own etcd is left to the site.

**Cost.** Two requests a second from each controller.

**Test.** `test_full_catalog.py`. It raises the alarm by hand, as the first reproduction did. No test fills 512 MiB.
