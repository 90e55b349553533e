# A load whose store doesn't answer holds up its table's withdrawals

**Found by** a model testing the fix for [the order of loads](retried-load-undoes-a-later-correction.md), which brought it in.

**How it showed.** `withdraw` failed at its `--timeout`, where 0.4.0 succeeded at once.

**Cause.** A load now takes its place in the queue, and so a free lock, before it lists and hashes its files. The S3 client allows nine tries of 30 s, whatever the load's `--timeout`.

**Fix.** The order was kept, since its bug lost acknowledged facts. But a record that only keeps a place never holds the lock: its command stages another before it reads the table. So after five seconds it is passed by the commands that
need not follow it: withdrawals, retractions of a batch, and those with an earlier place. Without that wait, a withdrawal would overtake most loads that began just before it, and have them refused.

**Cost.** Later loads, `retract --where`, `alter` and `drop` still wait until the store's tries have run out, or the load is killed.

**Test.** `test_a_load_whose_store_is_silent_holds_up_no_withdrawal`, in tests/cluster/test_order_of_arrival.py.
