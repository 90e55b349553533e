# A clock that was ahead refused a later load

**Found by** a model testing the core.

**How it showed.** A `retract --where` ended on a host whose clock was 3 s ahead. A load then began elsewhere, took 5 s, and was refused as having lost its turn.

**Cause.** A [note of arrival](older-command-had-no-place.md) was ignored only while it was in the future, and was first read at the commit.

**Fix.** A command also reads the notes before it queues, and goes on ignoring those that were then in the future.

**Cost.** One more read of the catalog.

**Test.** `test_a_clock_that_is_ahead_refuses_no_later_load` in tests/cluster/test_order_of_arrival.py.
