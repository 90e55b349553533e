# A window over partly correlated rows covered everybody

**Found by** a model testing the planner, and in another form by a model testing composed statements.

**How it showed.** In a `LATERAL` subquery, a rank over a participant's own rows and a reference group's was computed over everybody's. So was a rank over rows that a subquery had filtered by the outer participant.

**Cause.** The proof dropped each equality of participants as it went. Rows that were correlated only through one then seemed to read nothing outside, and the window was computed once, across participants.

**Fix.** The proof changes nothing until it is complete. A window, or an outer join from a list, may span participants only if it reads nothing outside itself, through any subquery.

**Cost.** PostgreSQL runs such a subquery for each outer row.

**Test.** `tests/cluster/test_composed_statements.py`: "a rank over a partly correlated union" and "a rank over rows that a correlated subquery has chosen".
