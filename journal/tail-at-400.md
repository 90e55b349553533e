# The tail on 400 machines

## Questions

One machine can't answer these, since they come from hundreds of separate cores and links.

1. Is the tail caused by mergers that are swamped, or by random stalls? The simulator fits the published figures with either, and they need different remedies.
2. Does `optimize` at 1.5 billion facts keep every node within its memory?
3. How long does a night take with one budget of CPU, and what is p99 meanwhile, with a node paused?
4. What does a lost rack cost, now that repair goes from many to many?

Ten machines come first, only to check the bundle and the procedure.
