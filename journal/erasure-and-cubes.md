
## Subtracting after all

What the plan above missed is that a lost extreme needn't be repaired. The cell can say that it is lost, and a query that meets it can scan. The mark is the
least or greatest integer, so merges and roll-ups carry it with no new code, and the withdrawn value is gone from the disk. Dropping every extreme, as learned
cuboids do, would have sent all `min` and `max` to scans after one withdrawal. A tie loses an extreme too, so a measure with few values loses many.

The other objections became fallbacks. An infinity, a lost file, or cells that don't add up to the table's rows build the groups again. Labels in use come from each run's
lists of members, which are copied and verified, without decoding its rows.

Ten million facts on three nodes, single runs at a load of about 80:

| The nodes' CPU seconds, and the command's time | Building again | Subtracting |
|---|---|---|
| One participant | 26.9, 4.2 s | 2.1, 1.3 s |
| A hundred | 51.1, 6.5 s | 32.1, 4.5 s |

A hundred participants are in most of this table's slices, whose runs must be rewritten either way. Those runs are decoded once more for the groups.
