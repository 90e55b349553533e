# Leaving a group could widen an analyst's rights in silence

**Found by** a model listing what the manual admits.

**How it showed.** An analyst had a grant of her own, and her group's policy. After `group leave` or `group remove`, which sound as if they take away, she read every row.

**Cause.** Policies belong to a user or a group, and narrow all of a member's grants.

**Fix.** Both commands now name each policy that is lifted from someone who keeps a grant. The rule stays, because she then has exactly what she was granted, as she did before she joined.
Refusing would hold up a revocation. Copying the policies to her would make her rights depend on her history, and leave her under a policy that the group has since changed.

**Cost.** None.

**Test.** `test_leaving_a_group_tells_of_policies_that_narrowed_other_grants`, in `tests/cluster/test_policies.py`.
