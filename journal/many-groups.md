# Grouping and merging millions of groups

Ten million rows have 1.8 million pairs of diagnosis and site, two thirds of them with one row. Making them
all cost 60 times a plain `GROUP BY`. Two fifths of the profile was hash tables: probing on the nodes 18%,
growing 12%, and hashing again in the merges 11%. A long scan spreads over a node's threads even under load,
so most slices made a table of their own, and 4.6 million groups were hashed three times.

Figures are ms of CPU a statement in the nodes and coordinator of five nodes, on a machine at a load of 40 to
110. Memory was contended, so the earlier build cost up to twice what [forms.md](forms.md) first recorded for
it. Only figures from one sitting are compared.

## The design

Rows wait in 256 queues by a hash of their keys' values, and each queue is totalled in the cache. The hash is
a sum over the keys, so it is a byte looked up by each key's number, and every node has the same order. A
merge then reads each table once, from start to end. Nothing on the wire changed: a merge sees whether a table
is in order, and puts an older node's in order first.

| Seed 7, 24 of the dimensions | Clients | One hash table | Queues |
|---|---|---|---|
| `count(*)` of every pair | 32 | 769 | 323 |
| Top pairs by average, `HAVING count(*) >= 20` | 32 | 1,105 | 545 |
| The same | 1 | 1,505 | 763 |
| The same, of a double | 1 | 1,975 | 890 |
| The same, `HAVING count(DISTINCT participant_id) >= 20` | 1 | 1,500 | 733 |
| Diagnosis, site and date, `HAVING count(*) >= 5` | 1 | 3,930 | 1,230 |

The later build also had other gains in its scan kernels, but a plain `GROUP BY` cost 11 and 12 in them. Sending
all the pairs through PostgreSQL adds about 220 to either.

That is two to three times, and more was hoped for. What is left is moving bytes. A row waits as 16, and a
group with a count and a sum is 52 as a `GroupTable`, which is written, packed, unpacked, merged and read.

## What was tried

**Numbering a partition's codes**, alone, in ns a row for 20,000 rows of 5,500 groups:

| | |
|---|---|
| `CodeTable`, which prefetches for tables beyond the cache | 8.9 |
| Slots of numbers, with a branch for new codes | 5.4 |
| Look all up, then insert the misses | 4.2 |
| No branch, written with `std::min` | 6.6 |
| No branch, written with a mask | 2.9 |
| The same, hashing and prefetching in a pass before | 3.6 |

The fourth looked like a stall on stores, and a test for disabled store bypass found nothing. The compiler
had only put the branch back.

**Each thread making its own table** was built first. The node's merge of them was most of what remained
after the queues, so one thread now totals all the queues, translating each thread's numbers. The nodes' share
of the top by average went from 484 to 336, and one client's wait from 234 ms to 193.

**Reading the queues** waits for memory. Fetching a whole page ahead gained nothing, as
[scan-kernels.md](scan-kernels.md) would have predicted. Eight lines at a time took those steps from 20% of the
profile to 15%.

**A table with a cell for every pair** was cleared again whenever a key gained values, and clearing was 8% of a
selective scan's profile. It now hashes until there is a row for every 16 cells. The mixed workload didn't
change: 12.1 to 14.0 s of CPU for 1,200 statements before, and 11.9 to 12.3 after.

Options that weren't built:

- A bitmap of all possible pairs, with ranks as numbers. It suits two keys and not three, so hashing would
  have stayed beside it.
- Choosing queues from the layout's estimates. They know nothing of filters, or of keys that imply one
  another. A thread instead starts its first slice again, which wastes about two blocks.
- A narrow value in the spare bits of its code. That would halve the queues of a sum, for an estimated tenth
  of the cost.
- Merging straight from the packed bytes, and dropping groups in each partition. It needs a new message, and
  could save at most the coordinator's quarter.
