# A reply that was no listing counted as its last page

**Found by** a model testing input files.

**How it showed.** A load exited 0 with 7 of 30 objects, after one empty reply with status 200. A page that was truncated but had no token was asked for without end.

**Cause.** The SDK gives every field that a reply lacks its default, so anything is a last page with no keys. Arrow followed tokens without looking at them.

**Fix.** A page counts only if it names a bucket, has only keys of the prefix and, if it is truncated, has a token that is new. Any other is asked for eight times more, and then the command fails.

Listing twice through Arrow and comparing was not built: a proxy that always fails on page 2 would pass.

**Cost.** None.

**Test.** `test_only_a_complete_listing_is_loaded`, in `tests/cluster/test_s3_faults.py`.
