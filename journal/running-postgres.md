# Running PostgreSQL from anywhere, as anyone

## A moved PostgreSQL

A conda environment that is moved breaks PostgreSQL, so the plan was to create one at the install prefix,
or to use `conda-pack`. The first needs a registry, and the second a step after unpacking. The whole
environment is 2.6 GB.

PostgreSQL is meant to find its libraries and its `share` folder from its own path, so I assumed that only
the compiled-in time zone folder was at fault. The bundle passed its test for an hour, and then failed on
the first clean machine: PostgreSQL had been falling back, silently, on the environment that it came from.
The test looked at the mapped files of one backend, which had loaded no module of PostgreSQL's own.

conda builds under a 255-byte prefix, and installing overwrites that with a shorter one, padded with zeros.
PostgreSQL compares its compiled-in paths to work out the relative ones, and evidently the compiler has
built their lengths in: with the prefix padded back to 255 bytes, it relocates. The bundle does that, with a
prefix that doesn't exist, so a fallback now fails on every machine. The time zones' path becomes
`../zoneinfo`.
PostgreSQL always runs in its data folder, and the gateway puts a link beside that. With only the
libraries that `ldd` lists, the bundle is 206 MB, or 78 MB packed, and runs from any path. Assembling it took 2.5 s, and a
repeat 1.1 s. ICU's data is 32 MB of it, etcd 30 MB and Arrow 25 MB.

## Root

PostgreSQL refuses to run as root, but containers and test machines are root, with folders such as
`/root` that nobody else can enter.

| Option | Verdict |
|---|---|
| Open the folders above to everyone | Alters what isn't ours |
| Fake the user id, by a preloaded library or a user namespace | PostgreSQL would really own root's files |
| Bind mounts in a mount namespace | The tightest, but containers lack `CAP_SYS_ADMIN` |
| Copy PostgreSQL and its data to `/tmp` | The audit log would be outside the cluster folder, and a crash would leave the copy behind |
| Run as `nobody`, and keep one capability only when a needed folder is closed | Chosen |

Only the last was built. The capability is `CAP_DAC_READ_SEARCH`, or `CAP_DAC_OVERRIDE` where that is all
there is. `access(2)` ignores the capabilities of a user who isn't root unless `SECBIT_NO_SETUID_FIXUP` is
set, and PostgreSQL checks its own program that way. Production should use an ordinary user, which needs
none of this.

## Socket paths

A Unix socket's path has 107 bytes, and a temporary folder can use them all. Abstract sockets have no
permissions, and a link from `/tmp` needs cleaning. Relative paths need neither: the coordinator runs in
the gateway's folder and PostgreSQL in one below. libpq wants an absolute path, and gets
`/proc/self/cwd/postgres`.

## Keeping gateways in step

A log of DDL statements would have to be kept for ever and replayed. Instead each gateway compares
PostgreSQL's catalogs with the cluster's state, once a second and when a command asks, so a new gateway
and an old one take the same path. Comments on tables and roles say which table or user they stand for, so
a namesake inherits nothing. `create` of 380 columns took 0.14 s, the gateway included.

I meant to skip `initdb`'s sync and rebuild after a power loss. It was 0.64 s with the sync and 0.45 s
without, so the sync stays.

PostgreSQL admits no client until its first comparison is done. Otherwise a user who was removed while
the gateway was down could connect for a moment. At first `pg_hba.conf` kept them out, which needs only a
reload. The fault tests showed clients getting SQLSTATE 28000 for about a second, and pools take that as
final. Now the port stays closed, at the price of a second start.

## A name that SQL has already taken

One table that couldn't be made used to fail every later comparison, so each `create` or `grant` waited a
minute and failed, while `status` said healthy. Worse, the fact table's grants went to the namesake.
Renaming the namesake would have needed no command, but its owner's queries would silently have read
another table. So `create` and `user add` try the name on each live gateway, in a transaction that is
rolled back, and refuse. A gateway that was down can still have a clash. It keeps a list of what is out
of step, a command waits only for its own table or user, and `status` shows the list.

The first test of this found another fault. The administrator and the extension's schema are both named
`shellcube`, so PostgreSQL's default search path put the administrator's tables there, where they hid a
fact table with no clash at all. That role's path is now `public, shellcube`.

## Under a sanitizer

PostgreSQL was thought unable to load an instrumented extension. It can, with the runtime preloaded and
the detection of leaks and of use after return off. 402 SQL tests ran that way with no report. One
failed, since larger frames made PostgreSQL's stack limit refuse a deep expression before ours did.
Memory from `palloc` is checked only at the edges of PostgreSQL's blocks.
