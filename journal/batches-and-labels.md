# Batches and label numbers

Figures are from a 32-core machine that was busy with other work (load average 75 to 120).

## Who numbers the labels

Nodes never see text, so a row can't be sent until its labels have numbers, and 400 machines must
agree on them. I weighed three ways and built the last.

- Hashes as numbers need no agreement, but aren't dense, and a collision is a wrong answer.
- Local numbers, renumbered at the end, would need every builder to hold 400 maps of every column.
- One writer numbers whatever a part hasn't seen, a column of a piece at a time.

The worry was the writer's single core. With 80 parts of 125,000 rows into an empty table, where
every label is new to every part, part 1 used 4.9 CPU-seconds against 0.8 for the others, and 297 MB.
So about 50 ms a part. On later nights parts fetch the stored dictionary and ask only for what is new.

The writer is always part 1. Electing one would survive its loss without a rerun, but its files are
needed anyway, and a fixed machine is what a firewall rule can name. All of a round's state is tied
to the writer's change: when that ends, parts drop their numbers and feed again. The first draft had
a deadlock there. A paused writer woke with its lease gone and waited for parts, which waited for a
writer to appear. It now checks its own record while it waits.

## A part that is run again after the commit

It must succeed alone, and must fail if its files differ. The batch's identity is therefore a sum of
file digests, which parts can add up in any split, followed by four bytes for each part. That adds
1.6 KB to the state for a batch of 400 parts.

## A text entity

Ten million text ids showed that the dictionary, and not the facts, can make a night slow down as
history grows.

| Loader's user CPU | `flat_hash_map` of views | Flat slots holding the hash, prefetched |
|---|---|---|
| First load, 10 million new ids and a million leaves | 28.3 s | 11.2 s |
| A night of 100,000 rows after it | 2.1 s | 0.6 s |

It is still linear in the dictionary. Making it independent would need a stored, sharded index, which
integer ids avoid altogether, so the manual recommends those.

## Erasure reaches the dictionary

The design said that dictionaries only grow. Then a withdrawn participant's text id and postcode, or
a column of names loaded by mistake and retracted, would stay on disk for ever. An erasure already
decodes every run to rebuild the cubes, so the nodes also report the values that remain, and every
other label becomes a placeholder. Numbers don't move, so no run changes. The list of the withdrawn
then can't hold label numbers, and holds hashes of the ids instead.

## When the layout is chosen again

A trial file of ten rows must not fix a table's cubes. Choosing again inside the load that crosses a
threshold would make that one night as slow as the whole history. So the loader does it only when
the batch is at least as large as the table, which at most doubles its work, and otherwise the
controller does it in the background, at each fourfold growth.
