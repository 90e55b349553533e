# A paused writer committed deleted files into a catalog that had gone back, and no table could be read again

**Found by** a model testing the core.

**How it showed.** A loader was paused before its commit. Its lease ended, clean-up deleted its files, and the catalog restarted from older disks. The loader resumed, exited 0, and
published a root whose state no node had.

**Cause.** Clean-up took the end of a lease as proof that the change could never commit, and only the catalog remembered that.

**Fix.** A writer first writes a notice, on no lease, and commits only if that applied in the Raft term in which it checked its files. Clean-up waits from a notice until the next version, which the
controller supplies if the writer has died. So a copy of the catalog from before the notice is met by the check of the term, and in one from after it clean-up has waited. A check of the clock
would not do, since a pause can fall after any check. After an election a writer also retags its files, so that an order that is still on its way spares them. A move, whose new holders nothing
checks, starts again. Putting a lost root back ends every open change.

**What failed on the way.** The first version had no retagging, and its Spin model passed, because the model wrongly had the check of the files write to the node. That came out in reading `Files::Confirm`
for a failure of the simulation. The failure itself, seed 90, was the simulation's: it counted a copy that a fault had destroyed as protected again, once an older, revived change had written it.

**Cost.** One more write to the catalog in each commit. After an election, the nodes read an open change's new files once more.

**Test.** `ChangeTest.AWriterThatTheCatalogBringsBackNeverCommitsDeletedFiles` pauses the real code before each of its calls, and `AnOrderFromBeforeTheCatalogWentBackSparesWhatIsThenCommitted` has the late order.
`tests/model/old_catalog.pml` and `LayoutSimulation` find the bug without the notice.
