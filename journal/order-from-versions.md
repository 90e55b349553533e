# Which of two commands is the later?

## The problem

An older `retract --where`, correction, `drop` or `alter` must not undo a later change. Places in a table's queue settle that for commands that have queued. For those that hadn't yet, or had nothing to do,
0.4.1 noted in the catalog when each began, by its own host's clock. A note from the future was ignored, so that one fast clock couldn't refuse everybody.

So a load whose clock was a minute ahead left no usable note. A `retract --where` that had stalled in an outage then removed that acknowledged load, and exited 0.
No rule on clocks can tell a fast clock from a later command.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Let a removal take only the batches of the version that it first read | Tuesday's correction, queued behind Monday's running load, must replace Monday's facts, which that version lacks. And an older correction that spares a later one leaves both rows |
| Refuse a command if the table has changed since the version that it first read | The same case is refused, and so is every command that queues |
| A ticket from the catalog at the start, in place of the time | Of two corrections that start together, the one with the later ticket often gets the lock first, and the other would be refused. It also gives nothing during an outage, which is the case that failed |
| Notes in the state, by version | A command with nothing to do would have to commit, which full disks forbid |
| **Compare where the other queued with what this one first read** | Chosen |

A command first reads the catalog's revision. If the catalog is silent it reads the witnesses' version, before it says that it is trying again. It is refused if a conflicting command queued after that, and came first.
The exception is one that was still open when this one queued without trouble: those two began together, and the queue orders them.

A cancelled `share` used to go on in the gateway, and was ordered by the backend's clock. It now looks for the cancellation after it has queued, and before each commit.

## What changed for users

- A first version let any command pass an older one, if it was still open when that one queued. A model that hadn't written it showed the loss: a `retract` that stalled for 5 s then removed a long load that had begun meanwhile. Each command now notes how long it took to queue, by its own steady clock. One that queued first began later by at most the difference, so the other yields if that is over a second. No two hosts' clocks are compared.
- The same model found that a `share` made its first read only after its last part, and not at all while its gateway was paused. So it could undo a later call. It now reads at the first part. A request that is over a second old by then, on its own host's steady clock, yields to all that queued since the last version that its backend knew.
- Of two conflicting commands that both wait through an outage, the second to commit is refused, whichever began first. Nothing knows their order.

## A stall before the first read

With revisions alone, a command that had reached nobody was concurrent with all others, however long it had stalled. So a `drop` that hung at its first connection took a later load, which 0.4.1 had refused if the clocks agreed.
The command knows its own age. It lacked the age of the note.

| Option | Verdict |
|---|---|
| A slow command yields to every note | A host that always takes a second to start could never load |
| The time left on an etcd lease, as a stopwatch | It has whole seconds, and an election starts it again, so every command that waits through an outage would be refused |
| Ask the witnesses which version they had when the command began | A command with nothing to do makes no version, and would refuse a slow starter until the next commit |
| Wall clocks, for this case only | It is the guess that failed |
| **The uptimes of the witnesses' machines** | Chosen. They outlive restarts of programs and elections, and cost no message |

A reply bounds a machine's uptime from both sides. A note has the latest time at which its commands may have begun, and a reader takes the earliest for itself, so a delay can only refuse.
This replaced each command's time to queue, and the version that a `share`'s backend knew, which are described above.

## Tests

`test_no_clock_lets_an_older_removal_take_a_later_load` is the case that failed. Others hold a command with `strace` before its first connection, or at the point
`commit.before_queueing`, just after its first read. Time namespaces stand for other machines. The test of a clock that is ahead became `test_no_clock_refuses_a_later_command`, with clocks a day out either way.

The notes moved from `cluster/arrivals/1/` to `/3/`. An upgrade stops all commands, so the old ones can't matter.

## A catalog that loses its notes

An independent trial lost the catalog between the two commands. The notes went with it, and four stalled commands undid later ones. 0.4.1 kept its notes there too.

| Option | Verdict |
|---|---|
| Note the loss, as of the moment that the root is put back | Built and reverted. It refused a new command that had read an old catalog and then put it right itself |
| Time that note by when the witnesses got their last version | Not built. A witness that restarts forgets the time, and a merge would count as a command |
| Keep every topic's note in the state | Not built. They never expire, and a root is put back without reading its state |
| **One note in the root, for all the commands that have committed** | Chosen. It is stored by the commit that it describes, in about 30 bytes for each of at most eight machines |

A catalog that is given back a root applies its note to every topic. A first read takes the witnesses' version if the catalog may have gone back, so a command that begins after the last commit passes.

The price is that the note knows no topics. A command that is running when the catalog loses commits is refused if any other has committed since it began, even on another table.
A command with nothing to do commits nothing, so its note is still lost. The stalled one then takes effect as the later of the two.

The note has the root's field 9, which 0.2.0 used for something else, so it is dropped from earlier formats.

A first read that found the new catalog still empty counted as done, with version 0. If the root came back before the command's second read, every earlier command looked later, and it was refused.
Holding a `retract` between the two reads showed that. Such a read now fails, and is made again.

## Which commands conflict

| Earlier command | Later command |
|---|---|
| A load, or one that overrides | One of the same table, unless neither overrides |
| `drop`, `retract --batch`, `load --replace` | A load of a batch that it would remove, or a repeat of one |
| `drop`, `alter` | `create` |
| `create` | `drop` |
| Any that has yet to look up its table | `drop` of that name, or `restore` |
| A change of rights, or a share | The removal of a user or group that it names, or the `drop` of a table that it grants |
| `user confirm` | `restore`, or a `recover` that reaches the catalog |
| A change of a release, grant, membership, policy, password or shared name | Another that contradicts it |

A record that only keeps a place is passed after five seconds by withdrawals, retractions of a batch, and commands with an earlier place.

Other commands take no lock. `create` and `release create` are also refused if their name has been dropped since they began. A change of rights tries again only in its first eight seconds, so never after a pause that ended its lease.
