# The explorer computed a named measure by its old formula

**Found by** a model testing the explorer in a browser.

**How it showed.** After `alter`, Refresh gave 13.54 for 86.46, until a second Refresh.

**Cause.** The page sent the formula that it had read at its start. Reloading the catalog first would have mended Refresh, but not the next drill-down.

**Fix.** A pivot reads the formulas that it uses each time. Every answer is also read again when the catalog changes.

**Cost.** One more small request for a pivot that has named measures.

**Test.** `test_a_named_measure_has_its_present_formula`, in tests/explorer/test_fresh_figures.py.
