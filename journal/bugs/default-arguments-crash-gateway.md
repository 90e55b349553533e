# A set-returning function with default arguments crashed the gateway

**Found by** a model testing SQL.

**How it showed.** `SELECT count(*) FROM visits, jsonb_path_query(jsonb_build_array(days, code), '$[*]')` ended every session of the gateway. A named
argument gave XX000, and a `COLLATE` on a later argument a wrong count.

**Cause.** Steps kept the function and its arguments as parsed, and made a new call of them. The C function then read arguments that were never
passed. The call's collation was guessed from its first argument that had one.

**Fix.** The binder has PostgreSQL expand the arguments, and the step keeps the call's collation.

**Cost.** None.

**Test.** tests/cluster/test_function_arguments.py.
