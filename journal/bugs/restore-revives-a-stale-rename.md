# A restore showed a column under a name that had last meant another

**Found by** a model testing restores, and by seed 13 of [the forked histories](../forked-histories.md).

| How it showed | Cause | Fix |
|---|---|---|
| A standby swapped `sys` and `dia`. The source loaded a batch, so a refresh took the source's names. The source retracted the batch, and the next refresh swapped them again | Since [an earlier fix](restore-skipped-a-rename.md), a retracted load no longer overruled a rename | Every load counts |
| A cluster knew its first column as `a`. After a restore, `a` was the third, as it was neither in the backup, nor in the folder's latest, nor in the cluster | Each rename was weighed by itself. One that was long overruled was repeated, and the later ones were passed over | The outcome is checked. If a rename leaves a column with a name that it has in neither of the last two, it is passed over, with a warning |

In seed 13, both were wrong. The step that differed was the model's fault: it gave two columns each other's names. But eight commands earlier, both had agreed on the second row.

**Not chosen.**

- Passing over only a name that another column has by now. Seed 13 then gave the third column the name that the first had in the backup.
- Refusing. The renames may be in the folder's own records, and that epoch could then never be restored. The backup's names are no guess.
- Going only by each history's last record. A cluster that goes back to before a column was added, and then forward, would lose its rename. A record doesn't say which added columns its table had, so those keep the name from the last record that changed them.

The first fix let a stale rename outdo the earlier ones of its column, and so cancel a swap. A model testing it found that. They are now weighed again after each that is passed over.

**Cost.** None.

**Test.** tests/cluster/test_restore_renames.py. The model has both rules, and seed 13 passes.
