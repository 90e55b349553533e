# An older command undid a later one that had nothing to do

**Found by** a model testing the core. The repeated load was first [left as it was](older-command-had-no-place.md).

**How it showed.** An older command was paused, or waited out a stalled catalog. Both commands exited 0, and the later one's promise no longer held:

| Older | Later |
|---|---|
| `drop`, `retract --batch`, `load --replace` | a load that said "already loaded" |
| `drop`, `alter --drop` | a `create` that said "already exists" |
| `release drop` | `release create`, within a second |
| `grant`, `group join` | `revoke`, `group leave`, within the older one's lease |
| `share` or `unshare`, whose statement had been cancelled | `share` |
| `retract --batch`, `drop` or `create`, before its first answer from the catalog | `drop`, and then `create` and a load, or `restore` |

**Cause.** The catalog noted arrivals only by a table's id and by release. A repeated load, `create`, `restore` and changes of rights left no note, and a name that was looked up late gave another id.
A command also took the time only after its first connection, as a model testing the operator's tools found.

**Fix.** Each command lists its [topics](../../docs/internals/epochs.md#order-of-arrival), and notes them whether or not it commits. They are narrow, so a script's repeat doesn't refuse a `--replace-by` that is at work.
Commands that contradict each other and have no places get no second's grace.

A model testing the fix found four faults in its first form. A share was timed by its gateway, which may be paused, and not by its statement. Policies and passwords still had the second's grace.
A grant or join reached a table or user that was made again. And changes of different columns, or a large join and a small one, refused each other.
Its scripts also stopped a command in a library's constructor, which looks up the user, so the time is now taken before those.

Having `create` and the repeat wait their turn would refuse nobody. But a script that runs `create` before each part of a load would wait for its own first part.

**Cost.** A repeated load and a change of rights write to the catalog, and looking up a table reads it once more. A `drop` or `alter` that is only waiting is refused if `create` is repeated meanwhile, and so is a batch's removal if its load is.
The catalog keeps a small note for each topic, with at most 10,000 for a table's batches.

**Test.** The two tests of paused commands in tests/cluster/test_lost_answers.py, and tests/cluster/test_order_of_arrival.py.
