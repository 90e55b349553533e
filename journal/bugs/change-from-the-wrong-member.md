# A change was from another sex, or from years before

**Found by** a model testing the explorer.

**How it showed.** Under a year, men were compared with that year's women. `2022-W23` was compared with `2018-W49`. With months down and years across, each month of 2021 fell by 100% in 2022.

**Cause.** Any two neighbours were taken for successive periods, unless a gap was known, and few spellings showed one.

**Fix.** Beside a calendar, other members are compared with themselves a period earlier. Weeks, halves, fiscal years and numbers such as 202206 have places in time. A date stands for a day, unless its level's name or the least step says otherwise. Months, quarters or weeks alone make a calendar too, and one of births yields to another. With the calendar on both axes, an empty cell isn't taken for a period with no facts.

**What that broke.** A model testing it found `drinks_per_week` taken for the calendar under `visit_year`, since the last calendar won. A rate is now no calendar. One whose members have years goes ahead of one such as `day_of_week`. Letting the outer of two equals win was tried and undone, since months under a fiscal year lost their changes.
Leaving empty cells blank beside any second calendar was also undone. It hid the -100% of cells such as 2021 by 2022-01, which can have no facts, but also a real fall to 0 in a year of recruitment. Nothing in the schema tells the two apart, so the facts now do: where each period of one calendar has facts with only one of the other, an empty cell is blank. A tiny view can look so by chance, and then lacks a true -100%.

**Cost.** None. Labels with no known spelling are still taken in their order.

**Test.** tests/explorer/test_ranks_and_periods.py.
