# A plan kept its masks after `RESET ROLE`

**Found by** a model testing rights.

**How it showed.** A statement that was prepared under `SET ROLE` went on giving NULLs to the administrator.

**Cause.** Masks are built into the plan, which was not marked as depending on the role. The check at its start refused only too weak a mask, so
an open transaction also used one once more after `policy remove`.

**Fix.** Plans on facts depend on the role, and all plans are dropped when the outer role changes, since a `SECURITY DEFINER` function hides that.
A plan with a stronger mask than the present one fails with 42501, and is made again.

**Test.** `test_masks_are_those_of_the_present_role_and_policy` in `tests/cluster/test_lost_rights.py`.
