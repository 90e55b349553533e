# An export beside `policy add` wrote a file that was right under neither policy

**Found by** a model following other models' leads.

**How it showed.** The first connection's rows were of the old policy and the others' of the new, and the command exited 0. A view that was replaced meanwhile did the same.

**Cause.** Parts were joined if they had read one version of the cluster, which says nothing of a gateway's policies or views.

**Fix.** The version in a part's header also covers the policies, and the query with its views spelt out. Parts that differ make the export start again. The stream's format is unchanged.

**Test.** `test_an_exports_parts_read_one_definition_of_a_view` and `test_parts_of_an_export_under_other_policies_do_not_fit` in `tests/cluster/test_changed_definitions.py`.
