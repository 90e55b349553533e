# A site's settings stopped the gateway's own work, or changed shared values

**Found by** a model testing the operator's tools.

**How it showed.** With `default_transaction_read_only = on` in `site/postgresql.conf`, the next change of rights stopped every analyst, and a restarted gateway never opened.
With `array_nulls = off`, a shared table's NULL became the text `NULL`.

**Cause.** The gateway's own sessions overrode only timeouts, isolation, the search path and logging.

**Fix.** They also override those two, `exit_on_error`, and the settings that change how intervals, XML, strings, names and comparisons with NULL are read or written.

**Cost.** A table that was made with wrong values keeps them until it is shared again with other rows, or taken back.

**Test.** tests/cluster/test_site_settings.py.
