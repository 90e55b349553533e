# The journal

Each entry records one design decision: the problem, what was tried, the numbers and the wrong guesses. Entries
are left as they were written, so their figures are of the commit and the machine that they name. [`docs/`](../docs) describes the product as it is now, and
[`experiments/`](../experiments) has designs that lost.

The last column gives each conclusion that was **later withdrawn**, and where.

[The bugs](bugs/README.md) that were found since 0.3.0, and in the fixes for them, have an entry each.

## The whole

| Entry | Asks | Withdrawn |
|---|---|---|
| [starting-design](starting-design.md) | Which decisions came before any code, and which held? | That placing by hierarchy hadn't been built: [placement](placement.md) compares it. The entry marks two more itself |
| [protocols](protocols.md) | How do releases avoid misreading each other? | |

## Storage and loads

| Entry | Asks | Withdrawn |
|---|---|---|
| [choosing-nodes](choosing-nodes.md) | Which nodes stand in, build and merge while a rack is lost? | |
| [placement](placement.md) | Slices by participant, or by hierarchy? Where do a lost node's copies go? | That all three homes should be neighbours: [its later section](placement.md#trading-third-homes) |
| [joins](joins.md) | How does a node come to have all of a participant's rows, from several tables and saved cohorts? | |
| [slices-and-rows](slices-and-rows.md) | How many slices should a table have? | |
| [row-order](row-order.md) | In what order are a slice's rows, and can queries share a pass? | |
| [mapped-files](mapped-files.md) | How are mapped files read safely, and when they don't fit? | Its choices for data larger than memory: [short-memory](short-memory.md) |
| [short-memory](short-memory.md) | Why did a real limit on memory collapse throughput? | |
| [rereads](rereads.md) | What if an evicted page comes back different? | Its guard: scans now read [checked copies](bugs/mapped-pages-trusted.md) |
| [one-store](one-store.md) | How are runs and removal marks stored, and what does a node cache? | |
| [disk-queues](disk-queues.md) | How does one thread keep twelve disks busy? | |
| [doubted-ids](doubted-ids.md) | Which of an analyst's columns may a withdrawal delete by? | |
| [cache-memory](cache-memory.md) | How large is the cache, and where does its memory come from? | |
| [upkeep](upkeep.md) | How do starts, backups and splits cost what changed, and not the table? | |
| [year-of-nights](year-of-nights.md) | What grows over 365 nights? | |
| [objects](objects.md) | How is S3 read? | |
| [changing-columns](changing-columns.md) | How are columns renamed, dropped and widened with no rewrite? | |
| [reading-files](reading-files.md) | How are Parquet and CSV read quickly? | That a tokenizer of our own would gain little, further down the entry |
| [misread-files](misread-files.md) | Which files loaded as other facts? | That sentinels and totals with no word can't be told, further down the entry |
| [judging-a-batch](judging-a-batch.md) | Who judges a batch's formats, and where do guesses go? | |
| [batches-and-labels](batches-and-labels.md) | Who numbers labels, and what identifies a batch? | |
| [large-dictionaries](large-dictionaries.md) | What if a dictionary outgrows a node? | |
| [staging](staging.md) | How does each row reach its builder exactly once? | That rows must go to two builders: [night-moves-less](night-moves-less.md) |
| [night-moves-less](night-moves-less.md) | Where do a night's bytes go, and how are rows staged once? | |
| [load-speed-on-the-nodes](load-speed-on-the-nodes.md) | Where did a load's time go? | |
| [pacing](pacing.md) | How do loads and repairs keep out of queries' way? | The price of 4 ns, further down the entry. A niceness of 10 for builds, and that all repair waits for last copies: [its later section](pacing.md#hurrying-the-last-builders) |
| [load-budget](load-budget.md) | Why did loads mostly sleep, and how are they paced? | That a byte costs at most 10 ns: [tail-at-400](tail-at-400.md) |
| [where-the-time-goes](where-the-time-goes.md) | At full size, what are the machines doing, who is last, and how far is the limit? | |
| [choked-stretches](choked-stretches.md) | Why did six nodes set the pace of 400? | |
| [one-budget](one-budget.md) | How much may all background work take from statements, and how is that measured? | |
| [saved-objects](saved-objects.md) | How do analysts' views, functions and small tables reach every gateway? | |
| [local-objects](local-objects.md) | What becomes of an object that only one gateway has, when what it reads changes on another? | |
| [team-schemas](team-schemas.md) | Who owns what a team's members make? | |
| [derived-tables](derived-tables.md) | How does a table that an analyst makes from facts get onto the nodes? | |
| [analysts-tables](analysts-tables.md) | Where should what an analyst saves live? The first design | Several of its choices: the entries above |

## SQL

| Entry | Asks | Withdrawn |
|---|---|---|
| [sql-pushdown](sql-pushdown.md) | How does a statement get out of PostgreSQL's planner? | Flattening its tree in one pass: [sql-plan](sql-plan.md). Dividing participants into parts: [cohort-steps](cohort-steps.md) |
| [sql-plan](sql-plan.md) | What plan lies between PostgreSQL's tree and the request? | |
| [cohort-steps](cohort-steps.md) | How does whatever concerns one participant stay on the nodes? | |
| [relations](relations.md) | How do nodes run joins, windows and subqueries within a participant? | |
| [sql-expressions](sql-expressions.md) | How does any expression run on nodes that know only integers? | |
| [look-up-tables](look-up-tables.md) | Which side of a join of loaded tables is gathered, and by what estimates? | |
| [across-participants](across-participants.md) | How are groups' first rows, correlated subqueries and long numerics computed with no new executor? | |
| [long-numerics](long-numerics.md) | How do the nodes get PostgreSQL's digits for quotients, logarithms and powers? | |
| [compound-values](compound-values.md) | How do long numerics, tuples, joined texts and lists stay on the nodes as keys and arguments? | |
| [repartitioning](repartitioning.md) | How do joins and windows run on other keys than the participant? | |
| [exchange-sizes](exchange-sizes.md) | Why did exchanges starve and fail after a night, and how are they sized? | |
| [rank-cutoffs](rank-cutoffs.md) | How do ranks that a filter bounds avoid exchanging every row? | |
| [sorted-joins](sorted-joins.md) | How do searches by a bound or by nearness, and recursions, run on the nodes? | |
| [many-exchanges](many-exchanges.md) | How does a plan chain exchanges, and split a window with few partitions? | |
| [timestamps](timestamps.md) | How do nodes compute with times in a session's zone? | |
| [forms](forms.md) | What does each form cost beside a plain `GROUP BY`? | Its figures for tops: [top-n](top-n.md). Those for parts of participants: [cohort-steps](cohort-steps.md) |
| [false-errors](false-errors.md) | What if the nodes meet a bad value that PostgreSQL would skip? | |
| [what-sql-leaves-open](what-sql-leaves-open.md) | Which differences from an ordinary table are no bugs? | |
| [extracts](extracts.md) | How do any number of rows leave the cluster? | |
| [running-postgres](running-postgres.md) | How does PostgreSQL run from anywhere, as anyone? | |
| [explorer](explorer.md) | How does a page pivot and search with only an analyst's rights? | |
| [comparing-cohorts](comparing-cohorts.md) | How are two cohorts compared on every dimension? | |

## Queries

| Entry | Asks | Withdrawn |
|---|---|---|
| [row-sets](row-sets.md) | Planes, or lists of rows? | Row lists: [one-scan](one-scan.md) |
| [one-scan](one-scan.md) | What does a scan of unpacked tiles gain, and where does it lose? | Its masks, and its rejection of an index and of shared lanes: [avx2-scans](avx2-scans.md) |
| [avx2-scans](avx2-scans.md) | Why were scans dear with AVX2, and what did each change gain? | |
| [cheaper-scans](cheaper-scans.md) | Where does a busy node's CPU go, and how much could still be saved? | |
| [first-holders](first-holders.md) | Which copy of a slice should answer, when a node can cache only some? | |
| [scan-kernels](scan-kernels.md) | Which kernels paid? | |
| [moments](moments.md) | How can a variance be exact at the price of a sum? | |
| [many-groups](many-groups.md) | How are millions of groups made and merged? | |
| [narrowing](narrowing.md) | How do tops, percentiles and expressions avoid making every group? | Its buckets for tops: [top-n](top-n.md). Its plan for percentiles: [value-bags](value-bags.md) |
| [top-n](top-n.md) | How is the exact top of a billion groups found? | Censuses in windows, and exchanging every small group: [its later section](top-n.md#hashes-in-place-of-windows) |
| [value-bags](value-bags.md) | How are percentiles, the mode and `DISTINCT` computed? | |
| [shares](shares.md) | How do nodes merge an answer too large for a gateway? | |
| [cube-groups](cube-groups.md) | Which mini-cubes are built? | That a log of queries isn't worth having, and that cubes can win only 7 to 10%: [learned cuboids](learned-cuboids.md) |
| [learned-cuboids](learned-cuboids.md) | What can cuboids that are chosen from the queries save, and what limits that? | |
| [cuboid-builds](cuboid-builds.md) | How are cuboids built in bounded memory, with no writer waiting? | Its section "No waiting": [lagging-cuboids](lagging-cuboids.md) |
| [people-in-cells](people-in-cells.md) | How do cells count participants exactly, and what does that save? | |
| [lagging-cuboids](lagging-cuboids.md) | How do cuboids stay out of a load, and outlast removals? | That they always catch up after the commit: [after-a-commit](after-a-commit.md) |
| [after-a-commit](after-a-commit.md) | Why did statements cost so much more after a night's commit? | |
| [stragglers-and-the-cache](stragglers-and-the-cache.md) | Who kept a night on 400 machines waiting, and what took its cache? | |
| [optimize-at-400](optimize-at-400.md) | Why is `optimize` slow on 400 machines, and do popular forms or a larger budget pay? | That a larger budget doesn't: [merging-cells](merging-cells.md) |
| [merging-cells](merging-cells.md) | How do cuboids' cells reach their builders without filling a disk, and how large is their budget? | |
| [paths-as-keys](paths-as-keys.md) | How are a level and its ancestors grouped as one key? | |
| [likely-forms](likely-forms.md) | Why do statements still scan, and which cuboids should be chosen? | |
| [participant-sets](participant-sets.md) | Are sets of participants stored, or derived? | |
| [query-path](query-path.md) | What does a query cost outside its scans? | That messages gain nothing by waiting for one another: [around-the-scan](around-the-scan.md) |
| [around-the-scan](around-the-scan.md) | How are large results sent, many replies merged, and packets shared? What grows with the nodes? | |
| [query-scheduling](query-scheduling.md) | First come, or short first? | Yielding after a fixed 50 ms, to an eighth of a node: [fair-shares](fair-shares.md) |
| [fair-shares](fair-shares.md) | In what order does ordinary work run, and how does heavy work take turns? | |
| [memory-account](memory-account.md) | How does no statement outgrow a member's memory? | That backends have an account apart from their gateway's: [its later section](memory-account.md#backends-and-the-loader) |
| [suspicion](suspicion.md) | How is suspicion of nodes kept from feeding itself? | |
| [stragglers](stragglers.md) | How is a paused node told from a busy one? | That the slowest reply so far tells lateness: [hard-mix-at-400](hard-mix-at-400.md#hedges-had-stopped-firing) |
| [merge-tree](merge-tree.md) | How are slices named, and merged flat or through a tree? | That the number of nodes alone should choose: [tree-or-flat](tree-or-flat.md) |
| [tree-or-flat](tree-or-flat.md) | Why did the tree lose at 400 nodes? | |
| [even-waits](even-waits.md) | Why was p99 over twice the mean on a saturated cluster? | |
| [large-requests](large-requests.md) | How does a large request reach 400 nodes? | |

## Faults, erasure and rights

| Entry | Asks | Withdrawn |
|---|---|---|
| [waits](waits.md) | Which waits must stay, and why? | |
| [witnesses](witnesses.md) | How does no query go back in time, with old or empty disks? | That the catalog may stand in for a witness, which lost a batch, and skipped version numbers: [its later section](witnesses.md#quorum-intersection). That a witness should keep the first of two rivals: [the next](witnesses.md#rivals) |
| [beyond-two-faults](beyond-two-faults.md) | Which losses can no fix reach? | |
| [without-etcd](without-etcd.md) | What would it take to remove etcd? | |
| [rolling-upgrades](rolling-upgrades.md) | How could an upgrade avoid a stop? | |
| [catalog-members](catalog-members.md) | How does an etcd member return with an old disk? | That 8 s of silence finds every member that has diverged, further down the entry |
| [copies-of-a-cluster](copies-of-a-cluster.md) | How does a cluster tell its own members from a copy's? | |
| [controller](controller.md) | How are moves, repairs and clean-up planned? | |
| [repair](repair.md) | How is repair spread and paced, and what does a restarting rack copy? | That a silent rack should wait ten minutes: [lost-racks](lost-racks.md) |
| [lost-racks](lost-racks.md) | Why did a lost rack cost far more than its share, and stay unrepaired? | |
| [slow-members](slow-members.md) | How is a slow node, disk or link found and avoided? | |
| [failover](failover.md) | How do clients leave a gateway, and which racks are vital? | |
| [recovery](recovery.md) | What becomes of users, keys and backups after a loss? | That matching tables by id finds every later withdrawal: [what-stays-erased](what-stays-erased.md) |
| [whole-rights](whole-rights.md) | Whose rights hold after a restore or a recovery? | |
| [what-stays-erased](what-stays-erased.md) | How do withdrawn people stay gone, and files count once? | |
| [erasure-and-cubes](erasure-and-cubes.md) | How does a withdrawal reach the cubes without reading the whole table? | That it can't: [its later section](erasure-and-cubes.md#subtracting-after-all) |
| [erasure-on-full-disks](erasure-on-full-disks.md) | How are facts erased with no room for a second copy? | |
| [mark-then-purge](mark-then-purge.md) | How are facts removed without rewriting runs at the commit? | |
| [purge-progress](purge-progress.md) | When is an erasure purged, if old disks can return? | |
| [releases](releases.md) | How is an old epoch kept, and a batch replaced? | |
| [rights](rights.md) | How does a `revoke` hold against open transactions? | |
| [policies](policies.md) | Where is a row policy applied, and what can be said of a small group? | |
| [defaults](defaults.md) | What do the defaults leave open, and why? | |
| [masked-totals](masked-totals.md) | Which totals would reveal a masked cell? | |
| [sharing](sharing.md) | Where do a group's code lists, cohorts and views live? | |
| [shared-ids](shared-ids.md) | How does a withdrawal find its rows in a shared table? | |
| [under-systemd](under-systemd.md) | What did running the units find? | |
| [beyond-a-withdrawal](beyond-a-withdrawal.md) | What does no withdrawal reach, and why? | |
| [forked-histories](forked-histories.md) | How does a restore tell columns, batches and removals apart? | |
| [permission-differences](permission-differences.md) | Where do permission checks differ from PostgreSQL's, and what can an analyst pass on? | |
| [order-from-versions](order-from-versions.md) | Which of two commands is the later? | |
| [exact-restores](exact-restores.md) | What should a restore of an earlier epoch give? | |
| [second-site](second-site.md) | How does a second site take over? | |
| [recover-chooses-nothing](recover-chooses-nothing.md) | Who decides between two histories? | |
| [gateway-ddl](gateway-ddl.md) | How does a gateway change a column that views read? | |
| [unknown-ids](unknown-ids.md) | When may `withdraw` exit 0? | Editing the text of shared views |
| [gateway-guards](gateway-guards.md) | How do a gateway's limits hold when operators, disks and clients do the unexpected? | |
| [comments-and-quotes](comments-and-quotes.md) | Which lines of a CSV file are rows? | |
| [copies-of-old-batches](copies-of-old-batches.md) | How is a copy of an old compressed file known? | |

## Measuring and checking

| Entry | Asks | Withdrawn |
|---|---|---|
| [benchmark-tools](benchmark-tools.md) | How are facts and statements generated, and answers checked? | |
| [weakened-promises](weakened-promises.md) | What became of each promise that 0.4.0 weakened? | |
| [strict-tests](strict-tests.md) | Which tests had been loosened, or couldn't fail? | |
| [tests-changed-for-0.5](tests-changed-for-0.5.md) | Are the tests that the redesigns changed as strict as before? | |
| [hard-mix](hard-mix.md) | What did the first workload hide? | |
| [peers](peers.md) | How were DuckDB and ClickHouse tuned? | |
| [baseline](baseline.md) | How do commits compare with the first that did the whole job? | That AVX2 kept 96% and so memory was the limit: [that machine had no AVX-512](baseline.md#the-machine-had-no-avx-512) |
| [benchmark-runs](benchmark-runs.md) | What did each run on one machine measure? | `mixed` as the headline, up to 0.2.0: [hard-mix](hard-mix.md) |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes for the bugs of 0.3.0 cost in speed? | |
| [cost-of-0.4.1](cost-of-0.4.1.md) | What did the fixes for the bugs of 0.4.0 cost a query, a load and a backup? | |
| [earlier-figures](earlier-figures.md) | What did policies, exports, large answers and forms of SQL cost before the tiled runs? | |
| [scale](scale.md) | What happened on up to 400 machines? | |
| [hard-mix-at-400](hard-mix-at-400.md) | What holds the hard mix back on 400 machines? | |
| [tail-at-400](tail-at-400.md) | What do the slowest scans wait for on 400 machines? | |
| [one-machine-limits](one-machine-limits.md) | What do 16 threads serve, and what grows with the nodes? | |
| [fault-check](fault-check.md) | What did recorded clients see under faults? | Its runs found no lost batch, but directed restarts later did: [witnesses](witnesses.md#quorum-intersection) |
| [promises-of-0.5.0](promises-of-0.5.0.md) | What does 0.5.0 promise beyond 0.4.1? | |
| [ci-runs](ci-runs.md) | Why did each run of CI fail? | |
| [check-of-0.5.0](check-of-0.5.0.md) | Does 0.5.0 keep its promises with racks lost, clocks skewed and a standby refreshed? | |
| [table-life](table-life.md) | Does a table agree with a model through a random life? | |
| [simulator](simulator.md) | How does the real code run from a seed, and what did that find? | |
| [random-statements](random-statements.md) | What do random statements find, beside an ordinary table? | |
| [composed-statements](composed-statements.md) | How are the planner's rewrites checked inside each other? | |
| [quick-check](quick-check.md) | Where does a build's time go, and what is checked before a commit? | |
| [old-cases](old-cases.md) | Do the bugs of 0.3.0 and 0.3.1 stay mended? | |
| [leads](leads.md) | What became of the defects and leads that 0.3.0 left, and which were never tried? | |
