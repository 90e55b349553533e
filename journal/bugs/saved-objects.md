# Open bugs in analysts' schemas

Each is on a cluster with two gateways, A and B, and a fact table `visits` whose entity is `pid`. Statements go to A unless they say otherwise. [The design](../saved-objects.md) has what is not built.


## The rest

- A team's table has a column of a member's type, and that member revokes `USAGE` on their schema. A new gateway then can't make the table. Lending that right for a moment would let the owner's code read there.
- A statement that reads a derived table on B, just as A drops it and renames another to its name, gets 42P01. PostgreSQL would wait, and read the new one.
- A derived table that is made on A, just as B drops its further schema, can't be shown on B until that schema is made again.
- `SERIALIZABLE` transactions on A and B that each read a table which the other updates both commit.
