# Open: after an upgrade, a view answers from another gateway's namesake

**Found by** a model testing the operator's tools.

**How it shows.** Under 0.4.1, an analyst has a view `cases` on each of two gateways, with different ids typed in. On it is `total0` on one, and `total1` on the other. After the upgrade both gateways have both totals, and each computes both from its own `cases`. There is no warning, problem or entry in `shellcube.unmade`.

**Cause,** by reading. A view with typed ids stays on its gateway, so neither `cases` is among the cluster's names, and `TakeOver` in `postgres/saved/making.cc` renames neither. Their dependents are saved, and the other gateway runs their text, in which the name means its own view. Two such namesakes that are made under 0.5.0 should do the same, which was not tried.

**Ideas, not tried.** Keep an object on its gateway if it needs one that stays there. Or record which gateway's object it needs, and make it on no other.

**Test.** `test_a_view_reads_no_namesake_of_what_it_was_made_on` in tests/cluster/test_schemas_in_an_upgrade.py is expected to fail. It passes if the views have no typed ids.
