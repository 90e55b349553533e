# Counting participants from cells

Statements that count participants take over 40% of `hard`'s scanning, and no cuboid can answer them, since a participant
is in many cells. Two exact designs were compared by their sizes. The first was then built.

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

The first row is built, and gives way to counting again once a change has more facts than a quarter of the participants.

## What was built

A cuboid of people is [a cuboid of its own](../docs/internals/cubes.md#counts-of-participants), and not a state beside the totals. It is rebuilt when those aren't, and
its counts stand where a cuboid's rows do, so neither the file nor the reader changed. A statement asks two cuboids, which cost the nodes 0.9 ms against 0.5.

One rule covers constants, periods and hierarchies: a level is free if a participant and the *per* levels settle it. So `visit_year` is free beside `visit_month`,
as `sex` is anywhere. `IS NOT NULL` turned out to be a case of "since". A sample only suggests that. Each build proves it, and one
changed value drops the cuboids that relied on it. Listing such participants as exceptions would keep those, but each answer would then need a scan.

## The count

All the cuboids share one decoding of each slice. Times are the nodes' CPU seconds to catch up after 150,000 facts, for 467 cuboids of people on 11 to 13 million facts.
About 5 of them go to totals. Other work kept the machine at a load of 70 to 250.

| Version | Core-s | What the profile showed |
|---|---|---|
| All levels decoded at once. An entry's number waits for the last row's | 58, 60 | half in the count, and half in decoding and page faults |
| 32 levels at a time, and rows sorted by the year, so that no row waits | 48, then 71, 46, 42 | decoding fell by two fifths. The count fell by only a tenth, so the guess that it waited was wrong: it had too many instructions |
| Codes that all slices share, and cells numbered in vectors | 33, 36, 42, in turns with the last three above | not profiled |

That is about 2.4 µs a fact, or 5 ns for each cuboid. Ten facts took 3.7 core-s for both kinds, and a thousand 8.4. They cost a decoding of each *slice* that they touch, not of each participant.

## What cells save

The chooser's guesses were checked on 5,100 statements of `hard` and 10 million facts, against `use_cubes = off`. It now has the measured shares.

| Statement | Of all | Guessed to be left | Left |
|---|---|---|---|
| Wholly from cells, with people or without | 6%, 13% | | 0.05, 0.05 |
| Whole months from cells, and the edges scanned | 4% | 0.3 | 0.53 |
| Totals from cells, and people scanned | 6% | 0.3 | 0.73 |
| Both of those, in two scans | 3% | 0.5 | 0.84. It waits in the nodes' queues twice, and was removed |

Over all of those the nodes saved 27%, and on another seed 18%. [A last run](earlier-figures.md#what-learned-cuboids-save), on the other shape, saved 21%. Beside 250 clients its answers from cells had a p99 of 417 ms,
where the aim is 100. The cluster and all the clients shared four cores, so that says little.

| That run, and one like it before these changes | Before | Now |
|---|---|---|
| Statements wholly from cells | 13.3% | 20.0% |
| The nodes' CPU time saved | 16.1% | 20.8% |
| Dashboards and drill-downs are cheaper by | 1.44x | 1.67x |
| A night of a million: core-s to its acknowledgement, and after it | 12.9, 3.8 | 4.8, 42.5 |

These are **estimates** for 1.5 billion facts on 400 nodes, from `experiments/cubes/choose.cc`, scored on another seed.

| Log | Build, µs a fact | Cuboids, and those of people | MB | Wholly from cells | Scanning saved |
|---|---|---|---|---|---|
| 10,000 | 8 | 801, 224 | 770 | 18.3% | 22.3% |
| 10,000 | **16** | 1,319, 372 | 2,172 | 20.5% | 23.9% |
| 10,000 | 32 | 1,876, 505 | 6,267 | 22.3% | 25.2% |
| 40,000 | **16** | 1,465, 470 | 1,809 | 22.2% | 25.5% |
| 40,000 | 100, with the old guesses | 6,095, 1,478 | 16,752 | 26.9% | |

So a log of 10,000 gives over nine tenths of what 40,000 do. **The aims of 25% and 35% are missed.** A larger budget would reach the first, but keeps cuboids behind for longer after each night.
Allowing 10 million cells, or only one, moved the saving by 0.1. Pricing people's work threefold cost half a point, so it has a plain limit instead.

What is left, at 8 µs: 27% of statements count people in a way that no sum can give, by a list of members or between two days. 15% have no form, such as cohorts and filters on measures.
Most of the rest are drill-downs and open questions whose forms never return.

Two ways to count more were reckoned and not built. Keeping each participant's two latest members would serve `<>`, which is about 1% of statements. A key of all their
members would serve lists, but multiplies the cells by 2^k, and the usual levels have 5 to 40 members.

## A year of nights

Estimates, from the costs above and the chooser's sizes, with a log of 40,000. A night has 150 million facts.

| | First night | Night 90 | Night 365 |
|---|---|---|---|
| Facts | 1.65 billion | 15 billion | 56 billion |
| Totals, at 14 µs for each new fact, core-s | 2,100 | 2,100 | 2,100 |
| People, at 2.4 µs for each fact, core-s | 4,000 | 36,000 | 134,000 |
| Both, at a seventh of 400 cores, and of 6,400 | 107 s, 7 s | 670 s, 42 s | 149 s on 6,400 |
| One copy of totals, and of people, MB | 1,740, 66 | 2,840, 124 | 3,720, 97 |

People's cells are written anew each night. Totals gain a delta, which compaction merges. The count grows with the table, as the cores must. Leaving settled years alone would
end that growth for single periods, but not for "since".

## The seeded comparison

`test_cells_scans_and_duckdb_agree_through_any_history` shuffles nights, late facts, a changed constant, withdrawals, corrections, a split, and killed builders and controllers. The first few come while `optimize` is held in mid-round.
It lacked `alter`. With renaming, widening, dropping and adding, two of ten fresh seeds [crashed every node](bugs/cuboids-chosen-before-a-drop.md).
After that fix, those two and 30 more passed, ten of them on 084d55e3. No answer differed in any run.
