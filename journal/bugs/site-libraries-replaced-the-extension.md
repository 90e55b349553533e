# A site's `shared_preload_libraries` unloaded the extension

**Found by** a model testing the operator's tools.

**How it showed.** With the usual line for `pg_stat_statements` in `site/postgresql.conf`, the gateway's next start succeeded. Every statement on facts failed, and shared tables were read with no audit record.

**Cause.** A site's settings override the gateway's, and this one is a list.

**Fix.** The gateway asks `postgres -C` for the list, and starts the server with its own extension ahead of it. PostgreSQL loads a library once, so a list that names it still works.
Refusing the file was the other way, but a first start has no verdict on it yet.

A model testing that fix left a stray comma in the list. PostgreSQL then logs it, loads no library, and goes on. So a server without the extension now counts as a failed start, and the gateway goes back to the last settings that worked.

**Cost.** One more short process at each start.

**Not changed.** A library that doesn't exist in `session_preload_libraries` stops every login, as on any PostgreSQL, and `status` doesn't name the file.

**Test.** `test_a_sites_libraries_are_loaded_beside_the_extension` and the test before it, in tests/cluster/test_refused_site_files.py.
