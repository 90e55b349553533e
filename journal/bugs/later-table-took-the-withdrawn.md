# A table that was created later accepted people who had withdrawn from everything

**Found by** a model reading the journal and the manual, which gave it as a limit.

**How it showed.** `create` warned, and the next load brought the participant back.

**Cause.** The lists of the withdrawn didn't say who had left one study, with `--only`, and who had left all. So `create` left the choice to the operator.

**Fix.** A list's column now says which. The commit that creates a table also stores its list, with everybody who has left every table about those people, dropped ones too. The lists of 0.3.0 lack the mark, so a participant also has to be on the list of every present table.

**Cost.** `create` fails if it can't read those lists. Somebody who left the only table with 0.3.0's `--only` counts as having left everything.

**Test.** `test_later_tables.py`: `test_a_later_table_bars_those_who_left_everything`.
