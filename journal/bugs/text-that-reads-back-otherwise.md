# Open: a saved value whose text reads back otherwise differs between gateways

**Found by** a model testing the core.

**How it shows.** On other gateways, `xml` inside an array or a row has lost its declaration. The `tsquery` `a & (b & c)` has lost its parentheses, so it no longer equals that constant.

In the finder's plain `xml` column, which [is mended](cached-values-and-xml.md), a blank line followed the declaration. One `UPDATE` then left the table unmade on the other gateways, with "a row that is to be removed isn't there". That was not tried in an array.

**Cause.** `postgres/saved/table_rows.cc` sends the text of each type's output function, and `RemoveRows` finds a row by printing the local copy again. `xml_out` drops a declaration and one newline at each pass, and `tsqueryout` drops parentheses between equal operators.

**Ideas, not tried.** Send a `tsquery` in its binary form, and write arrays and rows element by element, with the stored text of `xml`. Or read each such value back at the commit, and refuse it if it differs.

**Test.** `test_a_value_is_the_same_on_every_gateway` in tests/cluster/test_gateways_agree.py is expected to fail. It passes with `text`, and without the parentheses.
