# A store ended its listing early, and the load believed it

**Found by** a model testing the fixes of the readers.

**How it showed.** From a versioned bucket of SeaweedFS 4.18 with ten deleted keys, 992 of 1,090 objects loaded, with exit 0. 0.4.0 refused that folder by accident. A Delta table's log was missed in the same way.

**Cause.** That store counts deleted keys against a page's size, and then calls the short page the last. A page of one key, which was asked for to see whether a folder exists, came back empty.

**Fix.** A listing ends only when a request for what follows its last key adds nothing. Every page is of 1,000 keys. A thousand deleted keys in a row would still hide the rest in that store, and nothing in its replies would show it.

**Cost.** One more request for each folder that is named.

**Test.** `test_a_page_that_wrongly_passes_for_the_last_loses_no_object`, in `tests/cluster/test_s3_faults.py`.
