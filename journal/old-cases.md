# Do the earlier bugs stay mended?

Testers of 0.3.0 and 0.3.1 left 207 scripts, each of which shows one bug through the commands and SQL. All were run on 99418689, on a busy machine. 194 gave the right behaviour, 35 of 0.3.1's 36 among them.

| The other thirteen | Why | Then |
|---|---|---|
| `drop` on full disks | **A new bug:** [reserve-claims-the-whole-disk](bugs/reserve-claims-the-whole-disk.md) | Mended, and right |
| A cancel drops a transaction's epoch | It needs 100 cancels in its time, and made 95 | Right in a second run, of 179 |
| A reused serial of the rights; etcd's space alarm | They share a column of integers, which now needs `ids` | Right with `ids => '{}'` |
| `recover` reuses ids | Analysts now wait for `user confirm` | Right with that command |
| Merging on the nodes needs first holders | Its statement no longer needs an exchange | Right with `strategy = exchange` |
| Three about ids in shared arrays, `char(8)` and doubles | Such tables are now [refused or set aside](shared-ids.md), so the scripts find no table | Obsolete |
| A restore forgets a dropped table's withdrawn | It wants a warning where the people are now barred, as in 0.3.1 | Obsolete |
| A short cut from the catalog loses a pin | Its gateway reaches the catalog through proxies, and so counts as a copy's | Obsolete. `test_pins_without_catalog.py` makes the same cut with a firewall |
| An interrupted restore; `rekey` with old keys | They proved nothing on 0.3.1 either | |

## The last checks of 0.4.0

Each ran on fa148167, with load averages of up to 290 on 32 cores.

| Check | Result |
|---|---|
| The 207 scripts, once | 196 were right, the first two above among them. The rest were the same eleven |
| The four of those that need `ids`, `user confirm` or `strategy = exchange`, so changed | Right |
| `make demo`, twice in one folder, and then its command to stop | It answered each time, and left nothing listening |
| A second model's reading of the changes to older tests since 303365d1 | None is less strict. Three tests went with `SHELLCUBE_CUBOIDS_FIRST`, the switch that they tested |

## With the fixes of 0.4.1

All the scripts, with those for the bugs of 0.4.0, ran on 9bba9a46 at load averages of 100 to 190. Of the 207, only the same eleven were not right.

All 267 ran again on 280d9363. 256 were right, with all 60 for the bugs of 0.4.0 among them. The rest were those eleven.

They ran once more on 3a3541a3, beside a full run of the tests. 250 were right, and eleven were those same ones. The other six proved nothing on so busy a machine, and were right on 6d2b41f5 when it was quieter.

A model also ran 0.4.0's tutorial and about 50 more commands of its manual under 0.4.0 and 5c53c882. The output differed only in one note of a busy table. It didn't run `init`, systemd, Prometheus, S3, `explore` or `--part`.

## After the redesigns for 0.5

These need another reading. The whole set has not been run again.

| Script | Why | What tests the same now |
|---|---|---|
| A transaction that holds a table through an `alter` | Its session is now ended after a grace | `test_a_transaction_has_a_grace_and_later_readers_wait` |
| Withdrawals of ids with no facts, or beside another entity's table | They need `--allow-unknown` or `--except` | test_whole_withdrawals.py |
| Restores that expect a later retraction to be repeated | They meet the refusal that asks for `--as-it-was` | test_restore_removals.py |
