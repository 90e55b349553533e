# A deleted object failed its folder's load

**Found by** a model testing the readers.

**How it showed.** An object of SeaweedFS 4.18 was written before versioning was turned on, and deleted afterwards. Every load of its folder then failed with "it does not exist".

**Cause.** The store keeps such a key in both listings, and calls both the old version and the deletion the latest.

**Fix.** A listed key whose deletion is called the latest is asked for by itself, and left out if it doesn't exist. The first try confirmed only keys that the plain listing lacked, on the wrong guess that this listing was right.

**Cost.** One request for each such key.

**Test.** `test_a_deleted_object_whose_version_passes_for_the_latest_is_left_out`, in `tests/cluster/test_s3_faults.py`.
