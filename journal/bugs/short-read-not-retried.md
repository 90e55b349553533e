# One "503 SlowDown" failed the load of a short object

**Found by** a model testing input files.

**How it showed.** The load failed at once with "Failed to flush response stream", and blamed the file.

**Cause.** Arrow has the SDK write every reply into the read's own buffer. An error's text that didn't fit became another error, which is not retried.

**Fix.** Replies go to the SDK's own stream, and are copied once they are known to be right.

**Cost.** That copy.

**Test.** `test_a_busy_store_is_asked_again_for_a_short_object`, in `tests/cluster/test_s3_faults.py`.
