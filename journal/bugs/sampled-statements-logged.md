# A site's sampled logging puts shared rows and password verifiers in the log

**Found by** a model trying to break the fixes of rights.

**How it showed.** With `log_min_duration_sample` or `log_transaction_sample_rate` set, PostgreSQL's log had a withdrawn participant's shared value after `purged`.

**Cause.** The gateway's own sessions turned off only two of the ways to log statements.

**Fix.** They turn off those two as well, and the printing of parse trees and plans.

**Cost.** None.

**Test.** tests/cluster/test_sampled_statements.py. It doesn't try the printing of trees.
