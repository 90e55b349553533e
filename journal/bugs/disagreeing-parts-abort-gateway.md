# Parts of an answer that disagreed aborted the gateway

**Found by** a model reviewing the code.

**How it showed.** A statement that ran in parts met silent nodes after a compaction. Its gateway ended, with every session.

**Cause.** One part [moved to a newer layout](statement-mixes-layouts.md) and had other groups, which an assertion compared.

**Fix.** No part moves. Both assertions that compared two replies are now errors of the statement.

**Test.** `PartsWhoseGroupsDifferAreAnError` in `tests/unit/query/parts_test.cc`, and the test of the cause.
