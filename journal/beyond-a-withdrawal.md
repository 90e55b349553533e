# What a withdrawal or a restore can't do

Each of these was weighed as a bug. `test_no_file_has_a_participant_after_every_kind_of_use` shows what is reached.

| What stays | Why |
|---|---|
| Integer ids in the list of the withdrawn | The list must recognise the id in any later load. Ids of ten digits are all hashed in minutes, so a hash would hide nothing, and a secret key would lie on the same disks |
| The text of `retract --where` | A restore must test an older backup's labels against it. Ranges need the bounds themselves, and a label's hash is guessed as easily. A condition can't name the entity |
| Ids inside other values, in columns that `ids` leaves out, or in a view's text | `share` refuses such columns until their author says that they hold none. To overrule that is to guess, and [guessing deleted other people's rows](shared-ids.md) |
| Exports, analysts' own copies, removed nodes' disks and a site's WAL archive | They are outside the cluster, or nothing says whose rows they have |
| Backups without `--keep` | They may be the only copy of an epoch. Each `backup` warns, and a restore withdraws again |
| What analysts typed, in the audit log, and operators' commands | An audit log that can be rewritten proves nothing. The commands are what a new cluster must repeat |

| What is refused or missing | Why |
|---|---|
| A restore, if one history dropped a column that another's release needs | Either the column returns or the release loses facts. In one history the drop itself is refused. A new cluster restores the backup whole |
| A withdrawal, while another program takes each byte that is freed | A commit writes a new file before the old one may go, so any reserve runs out. Nothing is lost. A node needs disks of its own |
| A purge at full pace beside another table's split | One thread does both, and a split waits up to a minute for a load's lock. `purged` stays false meanwhile, and would wait for that load anyway |
| A copy of analysts' unshared tables and views | That is what `share` is for. Copying a gateway's whole database would be a new feature, and would put unreachable copies of the withdrawn into backups |

`?` and `#N/A` in a key of `--replace-by`, and a `pid=3` folder in a list of ids, are read as the load that stored those facts read them. Any other reading would miss them.

## What was tried

| On three nodes | Outcome |
|---|---|
| Sharing `'P' \|\| pid`, and a second column of ids | Both were refused until `ids` said that they held none. After the purge, both still had the withdrawn id |
| A shared view that names an id | One that filters the facts lost the participant. One of `VALUES` still gave the id |
| `retract --where` | After the purge, a search of the data folders found the label only in the three copies of the state. A condition on the entity was refused |
| A purge beside another table's split | Alone it took 5 s. Beside an open load of the other table it hadn't ended in 30 s, nor in 90 s once a split waited for that load too. It ended 34 s after the load was killed, with the split. So the load holds it up, and the split adds only its own work |

None of these can be mended without guessing at ids, or another way to record a condition.
