# A removed user's views showed more than she could see

**Found by** a model testing rights.

**How it showed.** After `user remove`, her view on a colleague's view, and her function on a colleague's function, gave a third analyst every fact.

**Cause.** Only grants on tables were taken back, and a superuser's `REVOKE` takes only those that the owner gave. Her policies went with her name.
Such a passed-on grant also kept a removed group's role from being dropped.

**Fix.** Grants on tables, columns, functions and schemas are revoked, each in the name of whoever gave it. Grants to `PUBLIC` can't be, so a
removed user's role is also marked among the policies, and no facts are read through it. Roles removed by earlier releases get the mark too.

**Test.** `test_a_removed_user_passes_nothing_on` in `tests/cluster/test_lost_rights.py`.
