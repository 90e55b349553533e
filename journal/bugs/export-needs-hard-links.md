# `export` failed on a file system without hard links

**Found by** a model testing the operator's tools.

**How it showed.** On a mounted object store it ended with "Operation not permitted", and deleted its rows.

**Cause.** It knew two ways to take a name only if that is free, and such mounts have neither.

**Fix.** The third way creates an empty file with `O_EXCL`, and renames over it.

**Cost.** A crash between those steps leaves the empty file.

**Test.** `tests/cluster/test_paths.py`: `test_an_export_needs_no_hard_links`.
