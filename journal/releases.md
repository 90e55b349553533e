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
| A release is each table's last batch, and a table is frozen only when such a batch leaves it | Chosen |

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
