# The explorer

## The problem

Most analysts don't want to write SQL over 380 columns. Superset lists them flat, and its pivot adds distinct counts up: it showed 1,731,609 people
where there were 96,791. A search of `shellcube.members` took 1.7 s on 3 million facts.

## The server runs the page's SQL

Grants, masks and the audit log live in the extension, and the coordinator trusts whoever reaches its socket. So the explorer must be an ordinary SQL
client, signed in as the analyst. That left the question of who writes the SQL. These options were weighed, and only the last was built.

| Option | For | Against |
|---|---|---|
| The server takes a description of a view, and writes the SQL | The browser can't send any SQL that it likes | The analyst already can, with the same password. The model of a view would exist twice, in two languages |
| The page writes it, and the server runs a list of statements in one transaction | The server is about 800 lines, and knows nothing of pivots. One transaction is one epoch | A link must never carry SQL, since its reader would run it |

So a link holds only names and members. Each name is looked up in the reader's own catalog, and each member is quoted. A link may name a saved cohort
only in the reader's schema or a group's: a view that another analyst has granted could call its author's functions with the reader's rights.
Named measures have a small grammar for the same reason, which also tells which columns they need.

libpq takes an empty password as leave to use `PGPASSWORD` or `.pgpass`, and would offer the process's Kerberos ticket or client certificate. The server
refuses empty passwords, and sets `require_auth`. `src/explorer` is early in the order of folders, so the existing lint keeps the cluster's headers out of it.

cpp-httplib needed three changes from its defaults. It sets `SO_REUSEPORT`, so two explorers would have split one port's sessions. Its pool starts a thread
only if none is idle, so by its source a burst can queue behind a kept-alive connection. Its test for a closed connection peeks at the socket, where TLS's
farewell looks like data.

**A wrong guess:** that errors and keep-alives would reveal every lost gateway. With the coordinator paused, PostgreSQL still accepts connections, and a
request hung until its test gave up at 90 s. Beginning a transaction now has five seconds. That test's request and sign-in take 15 s together.

## A pivot is a few statements

Each axis has one `ROLLUP` of its levels, and one more statement for each depth to which members are expanded. Nothing is added up in the browser. The whole
answer is fetched, and only the cells in sight are drawn, so sorting, shares and charts need no request. A top N needs two requests, because a guest
may not put a subquery under groups. If their epochs differ, the view starts again.

The gateway masks a guest's totals only within a statement. At first, an expanded member or a top therefore showed a total beside a single masked cell. The page now masks those too.
That prevents an accident and no more, since a guest can still ask for the total alone. Two wrong figures were found at the same time, and each has a test: the change on the year
moved a year of birth back as well, and one NULL id in a saved table made "everyone else" empty.

## Searching members

`shellcube.find_members` reads the labels from the gateway's image of the dictionary, which takes 13 ms for the generator's table. The image may list labels
that a policy hides, or whose facts are gone. Hidden ones are dropped before any SQL sees them, and the best of the rest are counted as the caller.

| Counting ten members of ten levels, on 10 million facts, over four words and three runs | ms |
|---|---|
| A `GROUP BY` for each level, with the 13 ms | 48 to 91 |
| One request with a `FILTER` for each member, without the 13 ms | 16 to 45 |

## Figures

`experiments/explorer/timings.py` times Chromium from a key or a click until the answer is painted, on 10 million facts. Three nodes, the gateway and the browser shared four cores
of a 32-core Xeon, so the figures follow the machine's other load. Each cell has the range of three runs' medians in ms, and then the worst single time. Each run had a new seed.

| | Aim | Load average 26 to 70 | About 78 | About 190, with compilers on the same cores |
|---|---|---|---|---|
| A search | 100 | 67 to 78; 291 | 109 to 180; 426 | 114 to 142; 414 |
| A drill-down | 200 | 69 to 77; 127 | 120 to 133; 190 | 190 to 221; 336 |
| 40,000 members | | 369 to 432; 451 | 562 to 696; 765 | 820 to 993; 1,089 |
| The same by 11 years | | 1,418 to 1,784; 1,908 | 2,309 to 2,462; 2,674 | 3,203 to 4,330; 4,651 |
| [A cohort against the rest](comparing-cohorts.md) | 1,000 | 1,200 to 1,467; 1,738 | 490 to 726; 1,906 | 668 to 937; 2,284 |
| The same, for a cohort with days | 1,000 | 1,386 to 1,650; 2,327 | 572 to 926; 1,688 | 549 to 1,339; 2,756 |
| Two cohorts | 1,000 | 750 to 928; 1,997 | 1,102 to 1,357; 2,192 | 1,413 to 2,315; 4,742 |

The first column is from before "everyone else" was subtracted, and only the last counts members in one request. Three more runs, while the host took half of every core,
were cut short. Their medians reached 356 ms for a search and 327 for a drill-down. Nothing has been timed on a quiet machine.

## What is left

- Large cross-tabs should fetch their rows' totals first, and cells only for the rows in sight. The check of epochs that a top N uses would serve.
- Guests can't count a cohort's days by a timestamp, since masking refuses the cast to a date.
- A saved cohort that isn't shared stays on one gateway. A shared one has no comment, so only its author can edit its steps.
- Fields can't be dragged, and columns can't be resized. Only Chromium was tried, and no screen reader.
- The systemd unit passes `systemd-analyze verify`, apart from the uninstalled program, but `make test-systemd` doesn't start it.

## On a quiet machine

`experiments/explorer/timings.py` ran with three seeds on e8b1092d, with 10 million facts on three nodes and 32 idle Zen 5 cores. The three aims are met at the median, and one search took 105 ms.

| Milliseconds | Medians | Worst | Aim |
|---|---|---|---|
| A search | 53, 46, 45 | 105 | 100 |
| A drill-down | 73, 66, 65 | 120 | 200 |
| Two cohorts | 270, 283, 222 | 352 | 1,000 |
| 40,000 members by 11 years | 1,412, 1,381, 1,123 | 1,548 | |
