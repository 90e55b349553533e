# Both listings left out objects

**Found by** a model testing the readers.

**How it showed.** In a versioned bucket of SeaweedFS 4.18 with the folders `dose=1` and `dose=1.5`, 94 of 1,100 objects were left out of a load and of a list of withdrawals, with exit 0.

**Cause.** [Deleted keys](deleted-keys-hide-objects.md) cut the plain listing short. The listing of versions walks `dose=1/` first, but resumes by the order of keys, in which `dose=1.5/` comes first. So its second page skipped the rest of that folder.

**Fix.** If the versions take more than one page, each folder's are also listed alone, where the two orders agree. Doing so only if the listings differ was rejected, since both can lack the same key.

**Cost.** Past a thousand versions, a request for each folder, made in parallel, and a second pass over the versions.

**Test.** `test_folders_that_are_walked_out_of_order_hide_no_object`, in `tests/cluster/test_s3_faults.py`.
