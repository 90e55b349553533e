# Any load cost a table its first round of cuboids

**Found by** a model reading the code for [counting people before a commit](../lagging-cuboids.md).

**How it showed.** A table had no cuboid of some kind, and a batch committed while the first were being built. The round was thrown away.
By the code, steady small loads would have made `optimize` fail after eight such rounds, blaming a purge. No release had this.

**Cause.** A round was lost if a load had meanwhile given its batch to the other cuboids. With no cuboids there is no lag, which looked the same.

**Fix.** That test was first confined to tables with cuboids of that kind. It then went, since loads no longer give cuboids their batch.

**Cost.** None.

**Test.** `test_a_load_does_not_cost_a_table_its_first_round` in tests/cluster/test_cuboid_builds.py.
