# What a group shares

## The problem

In 0.2.0 an analyst's tables and views lived in one gateway's PostgreSQL. A colleague on another gateway couldn't see them, a
rebuilt gateway lost them, and no backup had them. A saved cohort was out of a withdrawal's reach.

Only the chosen design was built. The others were reasoned about.

## Where it is kept

| Option | Verdict |
|---|---|
| Replicate PostgreSQL between gateways | Gateways would stop being independent and disposable, and backups would need a second format |
| Make each shared table a fact table | Withdrawals, backups and any size come free. But a gateway would need the right to load, and so would everyone who has SQL. It remains the operator's way for large cohorts |
| Its own keys in the catalog | Lost with the catalog, though it had been confirmed as saved |
| With the users' records | Chosen. The nodes' copy, backups, and the serial that statements wait for all existed |

The price is size: the records are in the state that every commit writes, and each is one value in etcd. Sorted random ids under
50 million fit 1 MiB at 300,000 and not at 400,000 (1,163 KiB). Sharing 300,000 took 2.0 s, of which up to a second is the
gateway's polling. A gateway used to list all the users each second, and now reads only the serial until it changes.

At first only compressed bytes were counted. A table of one repeated letter would then have cost each gateway 24 MB for 4 KiB of the allowance.

## Large tables

Past 1 MiB, the rows are the files of a shard that belongs to no fact table. Placement, repair, the purge and backups already go by shards, and the gateway gains
only the right to send that kind. The files are parts of 4 MiB as text, so a withdrawal rewrites only those that held the participant, and a gateway replaces only their rows.

In single runs on a crowded machine, with three nodes and 5 million rows of an id and a date: sharing took 11 s, a withdrawal of one person 2.5 s and of 100 people 13 s,
and a wiped gateway was back in 9 s. The first join to 12 million facts took 1.7 s. Every withdrawal still reads all the parts.

## Sharing by a call, not by DDL

`CREATE TABLE cardio.codes` would read better. But then every `INSERT`, `ALTER` and rollback on any gateway would have to reach the
others, with conflicts between them. A call that publishes a copy has one writer and one moment.

## Whose rights a view has

A view that runs with its author's rights passes on grants, and one that runs with its reader's lets the author's functions act as the
reader. Shared views are `security_invoker`, and their trees are checked for anything that could run a user's code. Refusing users' and
volatile functions was not enough: `table_to_xml`, `domain_in` and `pg_input_is_valid` are built in and stable, and each can be pointed at a user's view or
domain by a value that the catalogs record no dependency for.

The stored text is PostgreSQL's own deparsing, never what the user typed. Gateways still run it as a role with no rights, inside a
`SECURITY DEFINER` function, where `RESET ROLE` is refused.

## Withdrawals

[A later entry](shared-ids.md) has how the ids are found now.

One function deletes the withdrawn from a shared table, by the lists that the nodes already keep. It runs when a table is shared, in
`withdraw`, and in each gateway before it shows a table. The last covers a restore, and a share that races a withdrawal. Rows
are replaced by `DELETE` and `INSERT`, since `DROP` would wait for any idle transaction that had read the table.
