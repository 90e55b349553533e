# An object was read in place of the folder of its name

**Found by** a model testing input files.

**How it showed.** `s3://lake/visits/` loaded an old object `visits`, and none of the folder's.

**Cause.** The last slash was dropped, and the object was asked for first.

**Fix.** A name with the slash is only a folder. Without it both are looked for: an empty object is a folder's mark, and one with content is refused as ambiguous.

**Cost.** One listing request for each object that is named as an argument.

**Test.** `test_an_object_never_stands_for_the_folder_of_its_name`, in `tests/cluster/test_s3_faults.py`.
