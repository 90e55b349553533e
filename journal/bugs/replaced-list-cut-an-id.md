# A list that was uploaded again withdrew somebody else

**Found by** a model testing input files.

**How it showed.** `withdraw --file s3://...` erased participant 100, who was on neither version of the list, and exited 0.

**Cause.** The object was replaced between its HEAD and its GET, and the new bytes were cut to the old size, in the middle of 100871. Only `load` compared stamps afterwards.

**Fix.** Every ranged reply must have the first ETag, the range and the size that were asked for. `withdraw` and `infer` also compare stamps once they have read, on a disk too.

Arrow's S3 file system shows none of a reply's headers, so the three requests now go to the AWS SDK beneath it. `If-Match` was not used, since a weak ETag from a proxy never matches it.

**Cost.** One more HEAD for each list, and one more copy of each block in memory. Not timed.

**Test.** `test_a_list_that_is_replaced_as_it_is_read_is_refused` and `test_a_reply_that_is_not_the_object_withdraws_nobody`, in `tests/cluster/test_s3_faults.py`.
