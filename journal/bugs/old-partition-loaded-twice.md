# A partition that 0.4.0 loaded from inside loaded again

**Found by** a model testing the readers of files.

**How it showed.** 0.4.0 loaded `year=2026/a.csv` from inside `site=A`, with `--missing-null`. After the upgrade the same command was refused, and a new batch doubled the rows. No release had this.

**Cause.** [Every folder above a file now counts](partition-unseen-from-inside.md), but the table had listed the file under those that the argument spelt.

**Fix.** A file is also looked for under each run of its innermost folders.

**Cost.** A file that equals one loaded under the same inner folders alone needs `--again`. No stored format changes.

**Test.** `test_a_file_is_known_by_its_inner_folders_too`, in `tests/cluster/test_doubted_readings.py`.
