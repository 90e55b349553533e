# Deleted keys hid objects from a listing

**Found by** a model following the leads of the readers.

**How it showed.** In a versioned bucket of SeaweedFS 4.18, a folder had 5 objects, then 1,010 deleted keys, then 5 more. Only the first 5 loaded, with exit 0. The lead had expected a refusal. Ten deleted keys were enough in the first of two subfolders: 1,082 of 1,090 objects loaded.

**Cause.** That store reads only a page's worth of entries from each directory, deleted ones included, and then calls the directory finished. The [earlier fix](store-ends-a-listing-early.md) asks what follows the last key, which finds no gap in the middle, and may give an empty last page again.

**Fix.** The listing of versions has an entry for each deleted key, so its pages move on. Its latest versions are added to the plain listing. A store whose answer to the first such request says that it is denied or not implemented is believed, as before. Any other failure fails the command.
At first every 400, 403 and 404 counted as such an answer, so an expired token skipped the check in silence. The error's code now decides.
It doesn't replace the plain listing, since many credentials and some stores lack it.

**Limit.** If such a store won't list versions, the objects stay hidden, and no client can find them. Its reply to any request that starts before the deleted keys is the same as if nothing followed them. A request that starts after them must guess where they end, and keys have 1,024 bytes.
Refusing every store that won't list versions would refuse the usual read-only credentials. The bug is the store's, so the loading guide states it, and its test, which could never pass, is deleted.

**Cost.** One more request for each listing, and one for each thousand versions.

**Test.** `test_a_page_of_deleted_keys_hides_no_object` and those after it, in `tests/cluster/test_s3_faults.py`. They use the store in memory, since the real one once answered a new bucket's first writes with status 500.
