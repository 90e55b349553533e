# Comments loaded as facts

**Found by** a model trying the layouts of public clinical exports.

**How it showed.** Under four lines that began with `#` and were as wide as the table, `infer` took the first for the header. `load` then gave 34 facts for 30 rows, with exit 0.

**Cause.** Nothing took `#` for a comment, and only the first row was tested for a second header.

**Fix.** [Comments](../comments-and-quotes.md) are skipped above the header. Below it, a line that could be either is refused. A row of types is looked for in the first three rows.

**Cost.** A first column in which only some labels begin with `#` needs `--no-comments`, or quotes.

**Test.** tests/cluster/test_comments_and_quotes.py.
