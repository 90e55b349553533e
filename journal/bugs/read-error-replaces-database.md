# One failed `access` at a gateway's start replaced its database

**Found by** a model reading the code against Linux's manual.

**How it showed.** After one EIO, the gateway served an empty database, and analysts' tables lay in `postgres.old`.

**Cause.** Any failure to find `PG_VERSION` led to `initdb`.

**Fix.** Only ENOENT does, and the log says when a folder is moved aside. Any other error fails that try.

**Test.** `test_a_data_folder_that_cannot_be_examined_is_not_replaced` in `tests/cluster/test_gateway_postgres.py`.
