# Open: after an upgrade, tables whose parts have one name can't both be made

**Found by** a model testing the operator's tools.

**How it shows.** Under 0.4.1, an analyst made `draft` with an identity column on each of two gateways, and renamed them `codes0` and `codes1`. Both sequences are still called `draft_id_seq`. After the upgrade, each gateway lacks the other's table, and a cluster that is restored from a backup lacks one of them.
Every command exits 0, and `status` has no problem. Only `shellcube.unmade` says that the sequence "already exists".

These were seen once each, and have no test:

| On the two gateways | Afterwards |
|---|---|
| A table, and a type of its name | One is lost |
| Two tables with unique indexes of one name | Each copy lacks its index |
| Rivals whose names of 60 bytes are equal once they are cut for the suffix | Nothing of one gateway's schema is saved, and each gateway answers with its own rows |

**Cause,** by reading. `TakeOver` in `postgres/saved/making.cc` finds rivals by the keys of whole objects, and not by all the names that PostgreSQL needs to be unique.

**Idea, not tried.** Record with each object the names that it takes in `pg_class` and `pg_type`. Compare those, and rename the part that clashes, with a number if the suffixed name is taken too.

**Test.** `test_tables_whose_sequences_have_one_name_are_both_kept` in tests/cluster/test_schemas_in_an_upgrade.py is expected to fail. It passes if the sequences' names differ.
