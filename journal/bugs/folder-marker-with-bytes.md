# An S3 folder was refused if its marker had bytes

**Found by** a model testing the fixes of the readers.

**How it showed.** The key `visits/` held a word, and `load` said to use a name with no slash at its end. 0.4.0 loaded the folder.

**Cause.** The check of names took every key with bytes for a file.

**Fix.** A key that ends in a slash is a folder, whatever its size.

**Cost.** None.

**Test.** `test_a_folders_marker_may_have_bytes`, in `tests/cluster/test_s3_faults.py`.
