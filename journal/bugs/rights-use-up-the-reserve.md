# Quick changes of rights used up a full disk's reserve, and `withdraw` failed

**Found by** a model following other models' leads.

**How it showed.** With 3 MiB shared and no free space, a dozen changes of rights took the reserve. `withdraw` then exited 1.

**Cause.** Each commit stores a state, which stays until the next clean-up. The writer gave up at once.

**Fix.** A state or a list of the withdrawn that finds no room is offered again for 30 s. It is the same file each time: a new try
of the commit would make another, which its own open change would keep from clean-up.

**Cost.** A commit that can't fit takes 30 s to fail.

**Test.** `tests/cluster/test_long_lists_of_withdrawn.py`: `test_no_free_space_is_needed[changes_of_rights]`
