# A view lost its cast of a field or an array's element

**Found by** a model testing statements.

**How it showed.** Once its column had more decimals, a shared view of `(t).a::numeric(9,2)` gave 1.2345.

**Cause.** PostgreSQL drops a cast that does nothing, and [it is put back](widening-changed-a-views-answer.md) by its place in the text. Fields and elements have no place.

**Fix.** They go by their container's.

**Cost.** None.

**Test.** The second and third of `NARROW` in `tests/cluster/test_widened_views.py`.
