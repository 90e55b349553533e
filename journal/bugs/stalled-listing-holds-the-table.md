# A load whose store doesn't answer holds up its table's withdrawals

**Found by** a model testing the fix for [the order of loads](retried-load-undoes-a-later-correction.md), which brought it in.

**How it showed.** `withdraw` failed at its `--timeout`, where 0.4.0 succeeded at once.

**Cause.** A load now takes its place in the queue, and so a free lock, before it lists and hashes its files. The S3 client allows nine tries of 30 s, whatever the load's `--timeout`.

**Open.** The order was kept, since its bug lost acknowledged facts. A withdrawal could pass a load that has yet to read anything.

**Test.** `test_a_load_whose_store_is_silent_holds_up_no_withdrawal`, in tests/cluster/test_open_bugs.py, expected to fail.
