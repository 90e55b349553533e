# The promises that 0.4.0 weakened

A reading of 0.4.0's manual against 0.3.1's found 33 weaker promises or new limits (W), and 11 contradictions (C). [The loosened tests](strict-tests.md) have their own table.

| | 0.4.0 said | Verdict | Evidence |
|---|---|---|---|
| W1 | Nothing of the 3 s aim | The README states the miss. It wasn't tuned | [README](../README.md#figures) |
| W2 | A backup verifies a few files | Mended: success means restorable | [backup](../docs/guide/backup.md) |
| W3 | A purge takes no stated time | One that is held up for 20 s is a problem, with its cause | [bug](bugs/held-up-purge-was-healthy.md) |
| W4 | Removed labels count | Mended | [bug](bugs/replaced-labels-still-count.md) |
| W5 | Ids inside other values stay | Safer than guessing, which deleted others' rows | [shared ids](shared-ids.md), [argument](beyond-a-withdrawal.md) |
| W6, C5 | `purged` ignores tables that are set aside | Mended | [bug](bugs/purged-beside-a-set-aside-table.md) |
| W7 | A large share needs free space | Mended | [bug](bugs/large-share-on-full-disks.md) |
| W8, C2 | Empty disks can undo a batch | Only the wording was wrong: three empty witnesses wait | `test_lost_disks.py` |
| W9, C11 | Guests may take a `median` | Refused again | [masks](masked-totals.md) |
| W10 | Guests get one aggregating `SELECT` | Safer: that is what stops subtraction | [masks](masked-totals.md) |
| W11 | A join's plan shows a power of ten | Stays: time shows as much | [argument](permission-differences.md#what-an-analyst-can-pass-on) |
| W12, C3 | A restore undoes corrections, or is refused for a release | The first is mended. The refusal keeps the release whole | [bug](bugs/undone-correction-meets-a-condition.md), [argument](beyond-a-withdrawal.md) |
| W13, C4 | `alter` changes a release | Its facts never change, and it now says when a column is renamed or widened. Its own names and types would need a new format | [bug](bugs/altered-release-said-unchanged.md) |
| W14, W17, W32 | Widening disturbs readers, and breaks some objects | Mostly mended. A session that holds whole rows is ended, since they would be garbled. The 1,600 columns are PostgreSQL's | [stored rows](bugs/stored-row-blocks-widening.md), [held rows](bugs/widening-garbled-held-rows.md) |
| W15, W16 | Rights wait for an operator | Safer: merged rights brought revoked ones back | [rights](whole-rights.md) |
| W18 | Sound disks are taken for hung | Mended. The large run wasn't repeated | [bug](bugs/busy-node-gave-up-sound-disks.md) |
| W19, C9 | A load sends its facts twice | Mended for slow builders. Losing both of a slice's still needs that | [bug](bugs/slow-builders-made-every-part-feed-again.md) |
| W20 | `create` stalls | **Open**, and not reproduced | [waits](waits.md) |
| W21 | Four misses of speed | Not tuned. The wait for an exchange has a bound | [bug](bugs/waits-for-exchanges-and-memory-had-no-bound.md) |
| W22, C10 | A copy prunes the original's backups | Mended. A wholly moved catalog can't be told from a copy | [bug](bugs/copy-deletes-the-originals-backups.md) |
| W23 | Catalog addresses change one at a time | Safer | [waits](waits.md) |
| W24 | Unmarked files and free text load | Nothing tells them from facts | [argument](judging-a-batch.md) |
| W25 | An old batch's other options aren't noticed | Such a repeat is refused | `test_stored.py` |
| W26 | A new table only warns of the withdrawn | Mended, but for withdrawals up to 0.3.0 that look like `--only` | [bug](bugs/retyped-table-readmits-a-padded-id.md) |
| W27 | `status` counts removed facts | Mended | [bug](bugs/status-counted-removed-facts.md) |
| W28 | A retraction's text stays | A restore needs it | [argument](beyond-a-withdrawal.md) |
| W29 | Everyone reads the dictionary | Mended | [bug](bugs/dictionary-read-without-a-grant.md) |
| W30 | The explorer doesn't verify gateways | Mended. Each new connection still needs the password | [bug](bugs/password-sent-to-an-impostor.md) |
| W31 | `avg` of intervals, and a limit on times | Mended for the forms in the manual | [mean](bugs/mean-of-intervals-passed-their-range.md), [limit](bugs/capped-length-of-stay-refused.md) |
| W33 | The upgrade to 0.4.0 needs room | The price of its format, from 0.3.1 or earlier. Tried with 213 MB of facts on each of three disks. With none free, the cluster started and a withdrawal succeeded. With a tenth of that free, the rewrite went on, and with half it ended with the right counts. Until then a scan failed with 53100, since it converted runs on the disk. It now keeps them in memory if no disk has room. Loads' wait for a release wasn't tried. Setting a table aside is safer than guessing whose ids it has | [shared ids](shared-ids.md) |
| C1 | The README's promises have no conditions | It now names them. No design needs none | [witnesses](witnesses.md) |
| C6 | Removals need no space, but three do | Two are mended. A commit's wait is **open** | [bug](bugs/long-root-on-full-disks.md) |
| C7 | No process passes its memory | Mended for loaders, and **open** for small nodes | [loader](bugs/loader-outside-the-account.md), [nodes](bugs/small-nodes-pass-their-memory.md) |
| C8 | No error is false or missed | Mended for cursors, and otherwise **open** | [bug](bugs/false-errors-without-fallback.md) |
