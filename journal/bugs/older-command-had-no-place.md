# A command that was held up before it queued undid a later one

**Found by** a model testing the core. Its first form was a lead.

**How it showed.** Each time both commands exited 0, and the later one's work was gone:

- A `load --replace-by` or `retract --where` began while the catalog was down, and a load began 20 s later. The older had backed off further, so it came second in 13 of 18 pairs.
- An `alter` waited 5 s for a paused gateway, and then dropped a column that a batch had filled meanwhile.
- A paused `release drop` woke after a later `release create` had found the release there.

**Cause.** A place is a revision of the catalog, so a command has none until it gets there. A command with nothing to do left no trace either.

**Fix.** The catalog notes when the commands began that last changed each table or release, or found nothing to change. A command that began over a second before one that it must not follow is refused (40000).
The note is a guard of the commit, so it needs no lock. A `retract --where` that matches nothing now commits all the same, so an older load can't follow it.

| Also considered | Why not |
|---|---|
| Queue earlier in each command | It mends `alter` alone. Nothing can queue in an outage |
| Refuse a command if anything has committed since it began | It needs no clock, but refuses all that wait their turn behind another |
| Order the queue by the clocks | A wrong clock would then reorder commands. Now it can only refuse one, or miss one as before |

The same model showed a paused `drop` that follows a *repeated* load. That has [its own entry](command-with-nothing-to-do-is-undone.md).

**Cost.** A read and a write of the catalog for each such commit. The older command must be run again. A host whose clock is behind may be refused once. A catalog that loses its data forgets the notes.

**Test.** `test_a_command_that_began_in_an_outage_undoes_no_later_one`, in tests/cluster/test_order_of_arrival.py.
