# Releases

## The problem

A figure could not be had again after a night's load, and a correction was a retraction and then a load, with the facts missing
in between. A release must outlast compaction, repair, moves and a restore, yet a withdrawal must reach it.

## Options

Only the last was built. The others were reasoned about, so there are no figures for them.

| Option | Verdict |
|---|---|
| Pin the version for good | A pinned state is immutable, so its holders go stale, and a withdrawal would have to rewrite history. Moves, splits and backups know only the latest state |
| Copy every table into the state at each release | One mechanism, and cubes serve. But each release comes to cost a whole copy as compaction parts the files, every commit rewrites all their lists, and each withdrawal rewrites every copy |
| A release is a set of batches, and replaced rows stay in the runs | Free, until the first correction. Then every query of the *present* needs a filter for good, and cubes must be built from some of a run's rows |
| A release is each table's last batch, and a table is frozen only when such a batch leaves it | Chosen for 0.3.0, and [since replaced](#sharing-runs) |

Facts already carried their batch's number, and the gateway could already leave out batches, for an erasure that is pending.
So the gateway derives a state in which the later batches look erased, and no node, plan or scan knows of releases. A frozen copy is an
ordinary table with an `origin`, so repair, moves, splits and backups needed no change. The price is that most releases are read
without cubes.

## What needed care

- **A frozen copy holds later batches too,** which could then be retracted "for good" and stay on the disks. So those that none of its
  releases has are erased from it at once, and again when a release is dropped. That also gives its latest release cubes.
- **A participant may have two numbers.** A retraction purges a text id from the table's dictionary, and a later load numbers it anew.
  A withdrawal therefore looks the id up in each copy's own dictionary.
- **A withdrawal only marks the copies,** in the table's own commit, so one epoch covers the present and every release. It doesn't hold
  their locks, so a round of erasure now commits only if the mark is as it was when the round began.
- **`changed` errs towards true.** The nodes report how many rows left, but not from which batches.

## Replacing

The simplest replacement marks the old batch as erased in the load's commit. But the table would then do without cubes until the
controller had rewritten it, and would forget its learned cuboids. So the writer first builds the table without the old batch, loads into that,
and commits both. The mark remains for disks that lack the room.

## Sharing runs

Two releases, each followed by a correction, took 2.6 million facts from 660 to 1,893 MiB, since each frozen copy soon shared no file with its table. Once [marks](mark-then-purge.md) were bitmaps
on the nodes, the third option above lost its cost. Two forms of it were weighed, and the second was built.

| Kept rows | For | Against |
|---|---|---|
| Move to runs of their own | The present has no marks, and dropping a release deletes whole files | Each correction rewrites runs to free nothing, which full disks can't. Every reader of a slice's files must know which are whose |
| **Stay where they are** | No file is written, and no other code knows of them | The present keeps its bitmaps. A release has no cubes once it differs |

One number for each mark settles what the purge may take: the last batch of any earlier release. A row goes if some mark names it and its batch is later than that. When a release is dropped the number
falls, and the purge goes on. Ten releases, each followed by 300 corrections of 300,000 facts, now add 1.3% to the storage.

That removed the order in which tables that shared runs took their slices, and the slices that waited for room.

**The migration** moves only the batches that a copy alone has. The nodes cut its runs down to those, and the controller gives the labels their numbers in the table, by their text, and feeds the rows as a load does.
A copy's releases count for the table's marks from the upgrade on, so nothing that they need is purged meanwhile. Until it is done, the code that reads a copy and withdraws from it is still needed.
