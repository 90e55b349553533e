# A policy that was replaced beside another change gave answers under both

**Found by** a model testing rights, and one checking recorded histories.

**How it showed.** `region=north` was replaced by `region=south` while another operator granted something to somebody else. Counts came out as 0, with no error.

**Cause.** If any user's grant changed in the same pass, the gateway committed the new policy, went through every user, and only then dropped the old one.

**Fix.** [One transaction](policy-lifted-before-membership.md) has the whole change. One statement's functions could also read under one policy each, so a portal
remembers the policies of its first read, and a later read under others fails with 42501.

**Cost.** That error, for a running statement whose functions read facts on both sides of a change of its own policies.

**Test.** `test_a_policy_is_replaced_in_one_step_beside_other_changes` and `test_one_statements_functions_read_under_one_policy` in `tests/cluster/test_lost_rights.py`.
