# A cancelled share landed after `unshare`, or in a later group

**Found by** a model reading the code while it tested the order of commands. The second case was found by a model testing loads and shares.

**How it showed.** A `share` was cancelled while its gateway was paused. `unshare`, on another gateway, said that nothing had that name. The first gateway then went on, and the group could read the table.
So could the members of a new group, if the old one had been removed and its name used again.

**Cause.** A command that fails leaves no note of its arrival, and that `unshare` failed. And a share never looked for the notes of removals, as other changes of rights do.

**Fix.** It is noted as a command with nothing to do, and only then gives its error. A share yields to the later removal of its group or its author.

Parallel shares of one name still get 40000 if a later one came first. A second's grace would let a cancelled share undo the next. Reporting success would hide a real loss when the gateways' clocks differ.

**Cost.** One write to the catalog.

**Test.** The last two cases of `test_a_share_that_waited_for_a_paused_gateway_undoes_no_later_one`, in tests/cluster/test_order_of_arrival.py.
