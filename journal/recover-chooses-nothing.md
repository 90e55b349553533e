# Who decides between two histories?

**Problem.** `recover` had two open losses, and 48 bugs in all. Both losses came from inferring what nobody had stored.

- [It ranked stored states](bugs/recover-chose-the-wrong-stored-state.md) by seven keys, one of them a clock. A killed load and a command that succeeded leave the same states in the same order, so no ranking is right.
- [A recovery's root outranked every old one](bugs/promised-recovery-undoes-a-later-batch.md). A commit that the operator gave up looks like one that was acknowledged afterwards.

**Decision.** Store what the command heard of, and ask the operator about everything else. [The steps](#the-steps) are below.

## Options

No speed is at stake, so these were reasoned about and not measured.

| Question | Option | Verdict |
|---|---|---|
| Which old roots does a recovery replace? | All, by the leap | The second loss |
| | None: incarnations never mix | Every node that was down would need a command, though most have nothing new |
| | Those up to the last version that it heard of | **Chosen.** About 20 bytes in the root for each recovery. The id is compared too, since an unpublished version's rival may be published later |
| What counts as a node's last version? | The one that it knows to be published | A writer can acknowledge before any announcement is synced. Spin finds that with `WITHOUT_ACCEPTED_HEAD` |
| | The one that it has accepted | **Chosen** |
| How does the root arrive? | Promises, which nodes count | 319 lines, a file, three requests and a route through the controller |
| | One order, of a published root | The first node to sync it would finish the recovery, even if the next refused |
| | A pending root, and then a published one | **Chosen.** The witness's record is the only thing stored |
| What happens when histories meet? | The one with a quorum goes on | Both can have one, and they share a catalog. Its answers would also lack a batch that is known to have been acknowledged |
| | Everything stops | **Chosen.** Forks after old disks already did that, so there is one mechanism |
| What names a state? | Its file's hash | Upkeep would change it between the listing and the choice |
| | Its last command's id | **Chosen.** States that differ only in where files are then count as one |

Evidence still rules states out: a root that lists another state for that version, or a committed state that has all of its commands. The marks in versions' ids therefore stay.

## Cost

- An interrupted `recover` stops the cluster until it is run again. So does a node that returns with a pending root which a later recovery never heard of.
- A node that returns with a commit that was given up stops the cluster until the operator has chosen. Before, it followed in silence.
- A recovery that settles either can't be confirmed by a quorum, so it needs `user confirm` too.
- A pending root overwrites the node's old one. After an interruption, the second plan may no longer know the highest lost epoch.

## What is left

Within one incarnation, a version below the last that was heard of counts as superseded with no check of its ancestry. That can be wrong only if old disks had already forked that incarnation, unnoticed.

## Tests

`test_interrupted_recovery.py` kills the command at each of its five points, and nodes before their replies. `test_rival_histories.py` replaces `test_promised_recovery.py`, and has the second loss.
`test_recover_does_not_choose_between_a_command_and_a_killed_rival` has the first, with clocks an hour ahead and behind. `recovery.pml` and `recovery_test.cc` check the rules. The simulator runs no recovery.

## The steps

`recover` begins a new *incarnation*, with a random id. Its version and epoch leap by 1,000,000. Its root, and every later one, lists the
last version of each history that the command heard of, and *supersedes* only those.

1. **Stop.** Each node that answered syncs the root as *pending*, unless it has restarted or accepted a later version. A pending root stops reads, commits and clean-up, and only the command can publish it.
2. **Enter.** Once a write quorum of the new witnesses have it, it goes into the catalog as published. Three old witnesses leave the rest without a write quorum, and can do without this step.
3. **Publish.** The nodes sync it as published. Any member may now pass it on.

A node follows another incarnation only if that supersedes the last version that it has accepted. Otherwise the two are a *fork*, which stops everything until a recovery supersedes both.
A node obeys no order to clean during one, or from another incarnation. A promise that 0.4.1 left in `run/NODE.promises` counts as a pending root.
