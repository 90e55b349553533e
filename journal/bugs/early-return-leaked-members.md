# A failed read of the state leaked a root

**Found by** LeakSanitizer, when the fault tests of loads, failover and recovery ran under it.

**How it showed.** Controllers ended with 1 to 12 kB that nothing pointed to. All were parts of a root that `Snapshots::Open` had copied.

**Cause.** `SC_TRY` returns from inside an expression. In `{.root = root, .state = SC_TRY(...)}` the first member is already built by then, and GCC destroys such members only
when an exception passes. A program of eight cases confirmed that: aggregates, arrays and initializer lists leak, and the arguments of functions and constructors don't.
So every read of a state that failed lost a root, for as long as a fault lasted. A restore that failed leaked a manifest in the same way. No pin or lock was built like that.

A wrong guess: that a snapshot was still held by a thread at exit. Its parts were reported as direct leaks, which they are only if the root itself was on a stack.

**Fix.** All eleven such places take the value first. It costs nothing.

**Test.** `make lint` refuses `SC_TRY` in braces after the first member, by the check `custom-try-in-braces` in `.clang-tidy`.
