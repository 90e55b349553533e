# Where permission checks differ from PostgreSQL's

**Problem.** In random statements by users who each lacked some columns, tables, views or functions, 109 were refused by only one of Shellcube and an ordinary table. Twenty had been examined. The statements weren't kept.

**Method.** The same generator ran again, for 29,483 pairs of runs on 400 facts, and gave 135 differences. Each was examined by a program, and six of the refusals were also read.

| Difference | Cases | Check | Result |
|---|---|---|---|
| Only PostgreSQL refuses a table or column | 27 | The statement ran on the ordinary table, with the forbidden columns set to NULL or the forbidden tables emptied | The same answer every time |
| Only PostgreSQL refuses a function | 46 | The same, with the function replaced by one that gives NULL | The same answer every time |
| Only Shellcube refuses | 62 | Whether the statement names something that the user may not read | It always does |

**Verdict.** No answer depended on anything forbidden, and nothing that is allowed was refused. Both check what is left in the plan, and their planners drop different unused parts, such as an unread `WITH` or a `LEFT JOIN` that adds nothing.
Checking the whole text would make them differ more, by refusing statements that both run.

## What an analyst can pass on

| Admitted | Why it stays |
|---|---|
| A shared table ignores its readers' policies | It is a copy that someone who may read the rows has chosen to hand over, as an export is. It has no level for a policy to test, and nothing tells a code list from a count. A shared view is read under the reader's policies |
| A granted view has its owner's rights | That is what `GRANT` means in SQL, and the owner could as well grant a copy. The reader's policies still hold, and so does a revocation from the owner. Its [counts](bugs/explain-counts-below-a-view.md) were a leak, and are mended |
| A function has its caller's rights | So does any in PostgreSQL. Shared views may not call one |
| Time tells whether a label exists, and a join's plan the power of ten of a size | Hiding that needs every statement to take as long as a scan of the whole table |
| A running statement finishes after a revocation | It began with the right, and reads an epoch from before. `query cancel` ends it, and an extract stops by itself |

The first two were tried. Under a policy that showed 3 of 7 facts, a granted view gave 3 and a shared table 7. Once the reader had left the policy's group, the view was refused, since its owner was still under it. It was also refused after a `revoke` from the owner. `group leave` warned of the grants that were no longer narrowed. `user list` showed no `GRANT`: it reads the cluster's rights, and asking each gateway for its own would be a feature.
