# `backup --to s3://...` wrote to a local folder

**Found by** a model testing the operator's tools.

**How it showed.** The command exited 0, and the backup was in a folder named `s3:`.

**Cause.** To the system, a URL is a relative path.

**Fix.** Every option that takes a path refuses one whose first part ends in a colon, before the command begins.

**Cost.** A local folder of such a name needs `./` before it.

**Test.** `tests/cluster/test_paths.py`: `test_a_url_is_never_taken_for_a_path`.
