# An object with the same bytes was refused as changed

**Found by** `test_objects_of_many_blocks_are_the_same_batch_as_files`, which failed three times in four on a busy machine.

**How it showed.** A load from SeaweedFS failed with "changed while it was read", though the upload had ended before it began.

**Cause.** A trace showed the object's time move on by three seconds, with the same ETag. Probably the upload had timed out and been sent twice, which wasn't proven. The load compared the time too.

**Fix.** An ETag that has the form of a digest is enough. With any other, the version and the time still count.

**Cost.** None.

**Test.** `test_a_later_time_is_no_change_if_the_digest_is_the_same`, in `tests/cluster/test_s3_faults.py`.
