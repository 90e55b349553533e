# A paused `grant` tried again, and undid a later `revoke`

**Found by** a model testing [the fix of the order of commands](retried-load-undoes-a-later-correction.md).

**How it showed.** A grant was paused before its commit, until `status` no longer listed it. The right was revoked. The grant woke, began a new change, and exited 0.

**Cause.** A change of rights began again after a conflict for 15 s, and a lease lasts 10. The first fix widened that to changes whose edit had already run.

**Fix.** It begins again only for 8 s, the shortest pause that can end a lease. By reading, a change that was paused as it staged also took a new lease by itself. One with no place now ends instead.

**Cost.** After a longer pause, or the loss of the catalog, the operator must run it again.

**Test.** `test_one_that_is_paused_before_its_commit_undoes_no_later_one` in tests/cluster/test_lost_answers.py.
