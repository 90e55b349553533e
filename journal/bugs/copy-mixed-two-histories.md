# A gateway mixed two histories' rows in an analyst's table

**Found by** a model testing the operator's tools. No release had it.

**How it showed.** A standby that was one refresh ahead went on to follow another, which had been promoted. Its table then had a row of each history, and lacked one. After `recover --accept-loss`, gateways kept rows that had been given up, and skipped later ones.

**Cause.** A copy with the cluster's generation was taken for a prefix of its rows. Both histories appended under one generation.

**Fix.** Each appended row adds its checksum to the generation, and each removed one subtracts it. A gateway sums the rows beyond its place first, and refills the table unless they lead to the cluster's generation.

| Not chosen | Why |
|---|---|
| A new generation at each restore and recovery | A standby would refill every table at each refresh, and a recovery would have to write every section |
| Refill what has changed since the last restore or recovery | The same for a standby's growing tables, and each new way to change history would have to be listed |

**Cost.** A commit takes a checksum of each row that it sends. Other gateways read those rows twice.

**Test.** `test_a_standby_that_was_ahead_takes_the_other_historys_rows` in tests/cluster/test_saved_copies.py.
