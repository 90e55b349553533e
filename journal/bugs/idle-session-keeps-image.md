# An idle session kept a withdrawn participant's id on the gateway's disk

**Found by** a model testing the clients.

**How it showed.** `purged` was true while a backend still mapped a deleted dictionary image that had the id in plain text.

**Cause.** A backend kept its mappings until it heard of another version, which an idle one never does.

**Fix.** It unmaps them whenever it lets go of its last pin.

**Cost.** Each statement that reads labels maps the image again, and faults in the pages that it touches.

**Test.** `test_an_idle_session_keeps_no_deleted_image_on_the_disk` in `tests/cluster/test_gateway_files.py`.
