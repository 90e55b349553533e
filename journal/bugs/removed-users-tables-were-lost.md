# A new gateway or a restore lost a removed user's tables, or read a namesake's

**Found by** a model testing the operator's tools. No release had it.

**How it showed.**

| After `user remove ana` | Result |
|---|---|
| A gateway's folder is deleted, or a backup is restored | Her tables give 42P01, and so do colleagues' views on them and tables with her types. A restore has no files of her derived tables |
| The same, once another ana has a table of the same name | A colleague's view reads the newcomer's table |
| Another ana is added | Views on the first one's derived tables give 42P01 on every gateway. The new test found this |
| `restore --rights backup` brings her back | Her schema is empty on the gateways that saw the removal |

**Cause.** A removed user was only a renamed role in each PostgreSQL that saw the removal. Her schema was renamed there for a namesake, while the cluster's texts went on saying `ana`. A user who came back got a second role.

**Fix** (`gateway/postgres/removed_owners.cc`).

- A gateway makes the role of an owner whom the state lacks, in the transaction that makes the objects. It lends that role the use of the schemas that they need.
- An object's key and needs say whose schema each name meant. While its text runs, those schemas have those names, and a namesake's is out of the way. No other session sees that.
- A derived table can be read in its removed owner's schema, whatever that is called.
- A user or group that comes back gets its removed role and schema again.
- A new gateway opens its port only once it has tried again what may have waited for another schema. It could open a moment too soon for anybody's objects, which the new test showed by chance.
- A restore takes and keeps derived tables whoever owns them.

| Not chosen | Why |
|---|---|
| List the removed in `Access`, and make their roles with the others | A restore or recovery also removes users. And the role would come back after the administrator had dropped it, since the state doesn't say whether a schema is empty |
| Write the dependents' texts again when a schema is renamed | Only a gateway that has made them all can, and `user add` needs no gateway |
| Replace the name in the texts | It may also be an alias, or be in a string |

**Cost.** A gateway that fills a removed user's large table holds up `GRANT ... ON SCHEMA` of a namesake's meanwhile.

**Left.** [Grants to a user who comes back](returning-user-lacks-grants.md). By reading, a row policy's `TO` still goes by name, and a restore can leave two holders with further schemas of one name, of which a gateway makes only one.

**Test.** tests/cluster/test_removed_owners.py.
