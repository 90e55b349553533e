# `recover` with an older `cluster.toml` took running witnesses for silent, and lost acknowledged batches

**Found by** a model testing the operator's tools.

**How it showed.** It said that three witnesses didn't answer and that no epoch would be lost. All three were up, and the batches that they acknowledged meanwhile were gone.

**Cause.** It asked only the nodes in the file at hand, and read the confirmed epoch before it waited for a hung node.

**Fix.** It asks every node that the file, any root or the base's state names, and reads the epoch again afterwards. Just before its order it asks once more, and stops if any node has a later version.

**Cost.** Two more rounds of questions.

**Test.** `test_nodes_that_the_configuration_lacks_are_still_heard`.
