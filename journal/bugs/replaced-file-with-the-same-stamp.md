# A file that was replaced during its load gave rows that neither version had

**Found by** a model testing the readers, from a lead in 0.4.1.

**How it showed.** While a load waited its turn, its file was replaced by one of the same size and modification time, with two columns exchanged. The load exited 0 with the old header over the new rows, and under the old file's digest.

**Cause.** The hash, the header and the rows each open the path. The check afterwards compared only size and modification time, which archives, builds and `touch -r` all keep.

**Fix.** The stamp also has the time of the inode's last change, which no program can set. Lists of ids and `infer` use the same stamp.
A model testing that fix then moved a link between two files that one `touch` had dated, so it has the real path too.
The inode's number was left out: on some mounted stores it changes by itself, and every long load would be refused.

**Left.** Two folders that exchange names pass, if their files have one size and were last changed in the same tick of the kernel's clock.

**Cost.** A `chmod` or a new hard link during a load now has it refused too.

**Test.** `tests/cluster/test_replaced_files.py`.
