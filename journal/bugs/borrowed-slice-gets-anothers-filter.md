# A borrowed slice was filtered by another slice's codes

**Found by** a model testing exchanges. A model testing the caches showed how far it reaches.

**How it showed.** In a join of tables that aren't placed together, `region = 'r11'` gave r4's rows in about 6% of answers. Tables of one family did the
same after a load with a node down, and during `node remove`. A policy is such a filter, so an analyst got hidden people's rows, and the result cache repeated them.

**Cause.** A filter works out its codes once for all the runs that share a codebook, and knew that codebook by its address. A node makes a codebook for each slice that
it borrows, and frees it before the next, which then often gets the same address. The numbers of groups and the hashes of keys were kept in the same way.

**Fix.** Each level's codebook has an id from a counter, and all three are kept under it. A slice's column no longer has the address at all.

Holding the codebook alive would also have done, but a plan would then keep a borrowed slice's labels outside any account. Giving loans the table's own codebook would
have ended this case, and left the key as weak as it was.

The earlier reading took the groups and the hashes to be out of a loan's reach. That may be so, but both were wrong once the test put a codebook in another's place.

**Cost.** None: eight bytes for each level.

**Test.** tests/unit/query/codebooks_test.cc makes the second codebook in the first one's memory, so it doesn't depend on the allocator. All three of its tests failed before the fix. So did tests/cluster/test_borrowed_slices.py, on a dozen nodes.

Its first forms borrowed nothing. Fresh tables of two families get the same homes, and a table that is loaded again with the same rows has the same files.
