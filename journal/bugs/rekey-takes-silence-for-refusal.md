# `rekey` said that every live member refused the old certificates, while one accepted them

**Found by** a model testing the operator's tools.

**How it showed.** A node that had been down for the first three steps came back with its old keys, and the fourth run finished.

**Cause.** Any failed connection counted as a refusal, though here it was the prober that refused the node's certificate.

**Fix.** A failure counts only if it is prompt, and the same member admits the new certificate. A `step` file that can't be read is an error, and no longer step 0.

**Cost.** A second connection to each member.

**Test.** `test_rekey_does_not_finish_while_a_node_has_only_the_old_keys`.
