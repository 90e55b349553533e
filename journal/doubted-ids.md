# Which of an analyst's columns may a withdrawal delete by?

## The problem

A column lost rows if it had the entity's name, whatever it held, and at the upgrade before anybody could say otherwise. A count that was united with ids could go too.
Meanwhile ids that came through a function, `JSON_TABLE`, a recursion, a generated column or a foreign key were saved with no label, and stayed. Both faults had one cause: there were only two answers, ids or not.

## Choices

Only the chosen option was built.

| For a column that may hold ids | Verdict |
|---|---|
| Delete, and say so when the table is made | A notice doesn't make a guess right, and the upgrade has nobody to tell |
| Compare its values with the known ids | Doses of 1 to 100 [look like participants](shared-ids.md) |
| Keep the table on its gateway | Every typed-in cohort would be in no backup |
| Save it, delete nothing, and have `withdraw` and `status` name it while it has a withdrawn id | Chosen, as for [another entity's table](unknown-ids.md#another-entity). The answer is a label, so it is stored, and asked for once |

The price is that a cohort which is copied in needs a label, and that a function's small counts can stop `withdraw` until they have one. A doubted value is searched word by word, since a false alarm costs only that.

A column is one of ids only while it has nothing else. So a statement that writes ids where there are values already, or counts where there are ids, makes it doubted. What is typed into a column of ids counts as ids.

## What the tracer missed

| Case | Now |
|---|---|
| A function's result | Doubted, unless its body is parsed and reads no table, or it is `IMMUTABLE`. So are a procedure's variables, and columns that a trigger's function names |
| Recursion that moves a column | Followed to a fixed point |
| `JSON_TABLE`, `SET (a, b) = (SELECT ...)`, `ALTER ... TYPE ... USING` | Followed |
| Generated columns and foreign keys | Read from the definition, also just before it is altered |
| `numeric(9, 1)` and `char(12)` | Compared without their padding |
| A hash beside its id, once the id is dropped or left behind | The hash has a label of its own |
| A dropped column's bytes | The purge zeroes them in each row |

A second model then tried 36 ways of its own, and found that "nothing else" had been read too kindly. A constant beside ids (`coalesce(pid, 0)` in a roll-up), a series, or a column of an unlabelled table had counted as typed-in ids, so a table that was given study numbers by `UPDATE` lost other people's rows.
Now only constants that are inserted straight into the column do. A value that is computed from `lag(pid)`, `min(pid)` or another row of a self-join had passed for its own row's, and is now hidden. Searching such columns word by word was rejected, since every `md5` has runs of digits.

## A number that only equals an id

| Loss | Cause | Now |
|---|---|---|
| `CREATE TABLE t AS SELECT dose FROM (VALUES (7)) v (dose) WHERE dose NOT IN (SELECT pid FROM visits ...)` | Derived tables had a tracer of their own, for which any `=` made ids | It asks the other one. A column is proved only if no row passes `FROM` and `WHERE` without a match. Any other `=` with ids, anywhere in the statement, makes it doubted, and the table ordinary |
| `WHERE EXISTS (SELECT count(*) ... WHERE pid = dose)` | An aggregate gives a row with no match | Doubted, as is a test under an outer join there |
| A default of the column, its domain or a view | Only a one-row `INSERT` was compared with the column's own default | A constant is typed in only if it has a place in the statement's text. `COPY` traces the defaults that it may use |
| A trigger that sets a column of ids | Only unlabelled columns were doubted for it | Each write doubts a column that the trigger's function names |
| A materialized view whose source was redefined to give counts | A refresh could add a label, but not take one away | A refresh doubts a column of ids unless it proves them again |
| A label on a derived table. The opposite label left a leaver's rows | It was accepted, and nothing read it | The table turns ordinary first |

A wrong guess: that `doses LEFT JOIN visits ON pid = dose` lost rows, as a reading of the source had said. The `INSERT` that fills a derived table had already turned it ordinary. The loss needed constants, which that `INSERT` takes for typed-in ids.

## Ids that no search finds

| Leak | Now | Not chosen |
|---|---|---|
| A function hashes ids, so its doubted column has no 7 | A value that looks like a hash (a UUID, bytes, or 16 letters and digits together) fails any withdrawal until the column is labelled | Searching for `md5('7')` and the like, which a salt defeats |
| It recodes them, as `pid * 7919 % 10007` | `withdraw` lists every doubted column that has rows, and exits 0 | Failing for each. One function's counts would then stop every withdrawal |
| `EXECUTE format('INSERT INTO t VALUES (%s)', pid)` | The constants of a text that a function has put together are doubted, but for operands of arithmetic. Such a text is parsed with no hook for variables | Doubting the constants of a function's own body too, which only its author can have typed |
| A procedure's variable goes into a derived table, which has no labels | Any doubted write makes the table ordinary | |

Nothing can know that a number which a client types or copies in is an id, unless its column is labelled or named so.

## A write only casts doubt

An empty column used to become one of ids when a statement put ids in it. That looked at the rows when the statement was planned, so [overlapping writes lost rows](bugs/overlapping-writes-of-ids.md).

| Option | Verdict |
|---|---|
| Lock out other writers for the first write of ids | Two open transactions that work in 0.4.1 would wait for each other, and the parts of one statement share their locks |
| Look at the rows again at the commit | An `UPDATE` of another column makes others' rows pass for one's own, and the transaction may have copied the column by then |
| Store "other values" for every column that is written | Every table's first write would change its definition, and a path that noted nothing would lose rows |
| Only what speaks for all the rows gives the label: `CREATE TABLE AS`, a refresh, a valid foreign key, or the owner | Chosen. A write can then only move a label towards doubt, so the order of writes doesn't matter |

The price is that a table which is created empty and then filled with ids needs one `SECURITY LABEL`, and stops withdrawals of its ids until it has it.
A doubt now says what was seen, as `maybe ids of samples` or `mixed ids`. So `withdraw` knows whose ids to look for, and [`share` knows when a name is wrong](bugs/share-went-by-a-name.md).
The test for hashes above [is gone](bugs/hashes-failed-every-withdrawal.md). The aim was less code, and it was missed: the guesses were shorter than the checks in `share`.

## Ordinary tables and their readers

An ordinary table had no record of the columns and policies that it was made from. [It now has](bugs/ordinary-tables-showed-hidden-facts.md).

Watching which columns a function reads as it runs would doubt less. It would put a look-up of labels into every statement's start.

## Tests

tests/cluster/test_saved_withdrawals.py. Before the change, 24 of its cases failed. Those that relied on a name alone now label the column first.
