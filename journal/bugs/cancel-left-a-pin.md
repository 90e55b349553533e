# A statement that was cancelled while it pinned held up the purge for good

**Found by** a model reading the product against PostgreSQL's own documents.

**How it showed**: After a time-out, an idle session kept withdrawn facts on the disks, and `status` named nobody.

**Cause**: The backend released such a pin only when its next request met the stale reply. It did the same for a named release's
reply, which pins nothing.

**Fix**: A cancel undoes the pin that the request before it took. The coordinator also never blocks on a reply that an idle
backend isn't reading, so it hears later releases.

**Cost**: None.

**Test**: `test_cancelled_requests.py`.
