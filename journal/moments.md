# Exact variances at the price of a sum

Figures are as in [value-bags.md](value-bags.md): ms of CPU a statement on a busy machine.

## The problem

An exact `corr` of two doubles needs three sums of products. Each product was split in two, and each half
into two limbs, so with the plain sums a row made about 16 scattered additions. Those were 24% of the
statement, and cutting the limbs was 19%.

## Options

All of them cut each variable once, into limbs of 23 bits, whose products a double holds exactly. They
differ in how a row reaches its group.

| | `corr` class | `stddev` class | `corr(lab_value, weight_kg)` by region |
|---|---|---|---|
| Before: a scattered addition for each limb | 51 | 40 | 72 |
| Four columns in one 256-bit addition | 46 | 49 | 75 |
| A queue for each group, summed with vectors when full | 24 | 35 | 34 |
| The same, with four queues a group up to 32 groups, and a compress for each group up to 6 | 24 | 28 | 37 |

**The wide addition was expected to win, and gained nothing.** It cost about as much as two scalar ones,
and the passes that multiply and transpose its columns ate the rest. It remains for more than 256 groups,
where queues would fall out of the cache.

**One queue a group was slowest with two groups.** Each row waits for the last one's position, so the
loop that fills the queues was 53% of `stddev` by sex. Hence the last row.

A histogram of each group's stored integers would take one addition a row for weights and blood
pressures, but does nothing for a wide column, so it wasn't built. Summing a decimal column's stored
integers instead of its doubles would be quicker still. It gives another answer in the last bits, and
which runs store integers depends on the layout, so it was ruled out.

The queues turned out to be what percentiles needed too.
