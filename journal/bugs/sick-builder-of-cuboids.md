# With learned cuboids, one node that couldn't build failed every withdrawal

**Found by** a model testing the core.

**How it showed.** The builder of their fragment had lost its key. `withdraw` tried again until its time-out.

**Cause.** [The earlier fix](sick-builder-fails-loads.md) gave loads a second builder. Rebuilding whole cuboids still chose the same single one at every try.

**Fix.** Both go through one loop, whose later tries have two builders.

**Cost.** None unless a builder fails.

**Test.** tests/cluster/test_sick_builder.py.
