# Keeping withdrawn people gone, and files counted once

## Recognising a table in a later backup

A restore gives tables new ids, and 0.2.0 matched them by id. After a drop and a restore it therefore missed later withdrawals,
and it found the grants of the old id, which no `revoke` can reach.

| Match by | Verdict |
|---|---|
| Name | Right for withdrawals, where too much is the safe error. Wrong for grants: one on a new `study` would open the old one |
| A random identity, kept by restores | Backups of 0.2.0 have none, so a second rule would be needed anyway |
| The first batch's record | Chosen. Its epoch, time and fingerprint are one commit's, and every backup has them |

A table can also be withdrawn from and dropped between two backups, or dropped before a withdrawal that would have reached it. So a
drop leaves a record in the state, and a table that a later backup lacks takes the withdrawals of the others with its entity.
The record holds the keys themselves, which costs every later state up to ten bytes for each. A stored file would not, but
placement and repair know only the shards of tables that exist.

## What no restore can know

A withdrawal after the folder's last backup is only in the cluster. If that is the cluster being restored, its record of
the drop supplies it. If it is lost, nothing that the new one can read differs from a world with no such withdrawal. `withdraw` could
write to the last backup folder, but that is often offline or on another machine, and failing would keep a person in the live table.

## Other tables

A warning leaves the facts there. A refusal breaks a script that loops over the tables, and delays what has a deadline. So
a withdrawal reaches them all, and `--only` is for someone who leaves one study.

A table that is created afterwards only gets a warning, and `--bar-withdrawn`. Barring by default was considered. But a bar can't be
lifted, the lists don't say whether someone left one study or all, and 0.2.0 lets a dropped table start afresh.

## Files under a second name

A batch's fingerprint is the sum of its files' digests, which can't tell a subset. So each file's digest is now kept. In the
state, 400 files a night would add over 3 MB a year to every commit and to every gateway's view of it. They are in a file of their own, which only the
writer reads. Files with no rows are left out, since a quiet night's export is the same every time, and partition folders count as content.

Eight places in the project's own tests loaded the same bytes twice to get a second batch. Those now differ, or say `--again`.
