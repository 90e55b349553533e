# Rights that hold against open transactions

## The problem

In 0.2.0 PostgreSQL checked grants on a foreign table's OID, and the extension then found the facts by its
name. Directed tests read a table that was never granted in both directions: a dropped table through its
successor's grant, and a new one through its predecessor's, while an idle transaction blocked the gateway's `DROP`.

Looking for the same kind of fault found more. Each of these is now a test that fails on 0.2.0:

- A gateway cut off from the operator and the catalog went on serving a revoked user, and `revoke` exited 0.
- Of 16 open sessions, with cursors, prepared statements, views and functions, 12 kept reading after a `revoke`.
- `BEGIN; GRANT SELECT ON visits TO PUBLIC` by an analyst grants nothing, yet it blocked the `REVOKE`.
- The table's id was kept in its comment, so `COMMENT ON` made the gateway drop it with every view.

Only the chosen designs were built. The others were reasoned about.

## Who enforces a revoke

| Option | Verdict |
|---|---|
| Fail the command if any gateway is silent | Safe, but one dead gateway would block every revoke |
| Each gateway holds a lease from the catalog | Queries must go on while the catalog is down |
| The backend checks grants against the state's copy itself | A second account of rights beside PostgreSQL's, with its own rules for views, roles and grants made in SQL |
| The backend waits until PostgreSQL shows the state's serial of users, and has PostgreSQL check again | Chosen |

Every statement already asks the witnesses for the newest version, so the serial comes free. A `REPEATABLE
READ` transaction and a cursor don't ask again, and the result cache could answer them with no node at
all. Asking at each fetch would double the rounds of the extended protocol, whose Bind and Execute are
separate messages. So an answer counts for 500 ms, and a command that can't reach a gateway waits twice that.
This relies on clocks' rates, and not on their agreeing.

The backend's CPU time for a cached query by an analyst, as the median and range of five runs of 3,000, on a
machine that was busy with other work:

| | 0.2.0 | Now |
|---|---|---|
| Autocommit | 167 µs (144-189) | 170 µs (163-191) |
| `REPEATABLE READ` | 72 µs (55-103) | 69 µs (52-92) |

The difference is within the noise.

## Changing a foreign table under its readers

`ALTER` and `DROP` need an exclusive lock. They wait for every transaction that has read the table, and later
readers queue behind them.

| Option | Verdict |
|---|---|
| Retry with a short lock timeout, as 0.2.0 did | psycopg leaves a transaction open by default, so it may never succeed, and each try stalls the others |
| End the sessions in the way | Analysts would lose their temporary tables because a column was added |
| Release the lock after each statement | Cursors still hold it, and views' locks would need the same |
| A new foreign table beside the old | Views would stay on the old one, and joins between the two would leave the nodes |
| Update `pg_class` and `pg_attribute` directly | Chosen |

A dropped table is renamed that way, and really dropped once nobody holds it. Adding a column breaks
PostgreSQL's assumption that a locked table keeps its width, in two known places. Both are whole-row
references: the planner fills an array of widths, and the executor compares row types at the first row.

The first was guarded from the start. The second was thought too rare to matter, and the test of three `alter`s
beside two readers hit it at once: "table row type and query-specified row type do not match". Scans now spell a
whole row as `ROW(...)`, which PostgreSQL pads with NULLs. After that, 100 `alter`s beside eight readers, four of
them of whole rows, gave 58,277 statements and no error. A new major version of PostgreSQL needs this checked again.

## A removed user's objects

Refusing the removal would leave the user able to log in, and a gateway that is down can't be asked. Giving
the objects to the administrator would run the user's views with a superuser's rights. So they stay with
the role, renamed and stripped of its grants.

## The log disk

Cutting every long statement would let an analyst hide a query behind padding, and a fixed quota suits no
size of disk. So the allowance follows the free space, and a line that is cut lists the columns read. On a
20 MB disk, one analyst's 80 MiB of statements, parameters, errors and `RAISE LOG`, followed by short
statements until she was refused, left over 9 MB free.
