# Counting participants from cells

Statements that count participants take over 40% of `hard`'s scanning, and no cuboid can answer them, since a participant
is in many cells. Two exact designs were compared by their sizes. **Neither is built, and no time was measured.**

- **Sums of flags.** Flag a fact if it is its participant's last with those members of the visit-level dimensions. The
  participants since any day are then a plain sum, in one cuboid for the table. The first of each year serves whole years.
- **Counts for each slice.** No participant is in two slices, so each slice keeps its own counts, and a query adds them.

## Figures

`experiments/cubes/people.py`, on 1,464,000 generated facts in 8 slices, which is the 183,000 a slice of 1.5 billion in 8,192. A night
adds a tenth. After it, both designs gave `count(DISTINCT)`'s answer for each form.

| Levels, beside the year | Cells of sums | Those that the night changes | Cells in each slice | The same in 8,192 slices | Last visits a fact |
|---|---|---|---|---|---|
| region, sex | 288 | 274 | 288 | 2.4 million | 0.09 |
| region, care setting, sex, birth decade | 10,958 | 6,973 | 7,671 | 63 million | 0.20 |
| drug class, diagnosis chapter, sex | 19,172 | 4,343 | 11,116 | 91 million | 0.55 |
| clinic, drug class, ancestry | 174,251 | 38,111 | 42,939 | 352 million | 0.33 |

**Sums win.** Nearly every slice has most of the cells. A cell costs as much to read as ten facts, so the last three forms would cost 0.4, 0.6
and 2.3 of a scan, and would still ask every slice. The sums are just those counts added up beforehand, on one node.

## Upkeep

The hope was a cost that follows the participants that a batch touches. The night touched 77% of them, who had 94% of the earlier facts. So:

| Upkeep | Reads | Verdict |
|---|---|---|
| Subtract the touched participants' old counts, and add their new ones | 94% of the table, twice | worse than building again, except for small batches and withdrawals |
| Count again only the slices that changed | all of them | the only merit of counts for each slice is lost |
| Keep each participant's last visit for each combination of members | 0.09 to 0.55 entries a fact, for each form | 250 forms would hold 20 to 140 entries a fact, on the first day |
| Leave whole periods alone once they are settled | the current period | cheap for "first of the year", and no help for "since" |

## The design that follows

1. A state that counts participants, stamped with the epoch that it is right for. Add it as a field of `StoredGroup` and of `LearnedCuboid`.
2. The log must tell a test for one member from a test for a set, since only the first adds up. It must also learn which dimensions are constant
   for a participant, and each build must check that they still are.
3. Rebuild after a night in [rounds](cuboid-builds.md). Such a round is lost to a load as well as to a removal, so steady small loads need the first row above.
