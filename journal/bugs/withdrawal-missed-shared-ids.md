# A withdrawal missed shared ids of type `char(n)`, `real` or `double precision`

**Found by** a model testing from the manual alone, and by one testing rights.

**How it showed.** `P7` stayed in a `char(8)` column, and 1,000,000 in a `real` one, although `share` had promised otherwise.

**Cause.** Values were compared as printed, whatever the column's type: with their padding, or cut at the point of `1.5e+15`.

**Fix.** Each value is read by its column's type. `share` refuses an entity's column that doesn't give one exact id for each row, such as an array or a float that may be rounded. After the upgrade, the controller deletes the rows that were missed.

**Cost.** Such columns can no longer be shared under the entity's name. One that 0.3.0 shared stays as it is.

**Test.** `test_shared_tables.py`: `test_a_withdrawal_deletes_an_id_of_the_entitys_type_and_no_other`, and `test_ids_that_no_withdrawal_could_read_are_refused`.
