# `drop` forgot who was withdrawn if the list's holders were down

**Found by** a model checking its record of clients' requests.

**How it showed.** Three of twelve nodes were stopped for seconds. `drop` exited 0, clean-up deleted the list, and a later table took the withdrawn.

**Cause.** Any failure of one read counted as the loss of the whole list.

**Fix.** A file is lost only if every holder says so with all its disks in use. Otherwise `drop` waits, unless the operator gives `--accept-loss`. It keeps the files that are left, and `create` warns of a partial record, also one that an earlier release left.
Every other read of a stored file whose failure is passed over was looked at. Only `recover` did the like, with a later version's state. It now names the silent holders, and `node remove --lost-witnesses` refuses unless they are among the lost.

**What failed.** Taking a silent node that is draining for lost would need no option, but it may only be restarting.

**Cost.** A drop waits for those nodes.

**Test.** tests/cluster/test_drop_without_its_list.py, and `test_only_the_named_nodes_are_given_up` in test_interrupted_recovery.py.
