# A float or a `--null` value was refused as disagreeing with its own folder

**Found by** a model trying to break the fix of [files against their folders](file-against-its-folder.md). It came with that fix, and was never released.

**How it showed.** A 32-bit 0.1 in `v=0.1/` refused its batch. So did -999 in `v=-999.0/` with `--null -999`.

**Cause.** Doubles were compared bit for bit, though a folder has the digits of 32 bits, of 64, or only 15. The folder was matched with `--null` as text,
and cells were compared before `--null` had been applied to their values.

**Fix.** Floats agree if either rounds to the other as 32 bits, or both have the same 15 digits. Whole doubles below 2^53 must be equal. A folder's number may have a
point whatever the file has. The folder and the cells are both matched with `--null` by value, and NaN may be in the folder of NULLs.

**Cost.** A folder that differs from its rows only in those last digits is not refused. The file's value is loaded.

**Test.** `test_a_folder_may_spell_a_float_or_a_null_otherwise` and `test_another_float_or_a_null_still_disagrees` in tests/cluster/test_files_as_written.py.
