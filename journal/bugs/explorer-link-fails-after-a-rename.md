# A link to a release fails once a column is renamed

**Found by** a model testing the explorer in a browser.

**How it showed.** It said "You may not see this".

**Cause.** A link has its columns' names, and `alter` renames a release's columns too.

**Fix.** A link also has each column's key, which no rename changes, and the page puts today's names in. Without that, a name that had passed to another column showed that one's figures. An earlier link has no keys, so a name that is gone is looked for among first names. An open page reads the catalog again when the epoch moves or a column is missed.

**Cost.** Longer links.

**Test.** tests/explorer/test_renames.py.
