# A uuid with odd hyphens that 0.3.0 withdrew stayed in a shared `uuid` column

**Found by** a model fixing [ids inside values](withdrawal-missed-ids-inside-values.md).

**How it showed.** 0.3.0 withdrew the text id `a0eebc999c0b-4ef8bb6d6bb9-bd380a11`. After the upgrade, a shared `uuid` column still had its row.

**Cause.** The column forgets the spelling, and 0.3.0 kept only that spelling's hash. Only 16 regular spellings were tried.

**Fix.** Where an earlier release has listed anybody, all 512 spellings in one case that PostgreSQL reads are tried. [Mixed cases](earlier-uuid-in-mixed-case.md) are not.

**Cost.** In such a cluster, 512 more hashes for each shared uuid, when it is shared and when the controller looks again after a withdrawal.

**Replaced.** [A shared table now says whose ids it holds](../shared-ids.md), and this search is gone.

**Test.** `test_the_upgrade_sets_aside_what_does_not_qualify` in tests/cluster/test_shared_ids.py.
