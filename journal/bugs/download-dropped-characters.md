# A download dropped characters of labels

**Found by** a model testing the explorer.

**How it showed.** A label with U+FFFD or a control character became the same as another.

**Cause.** The workbook's writer leaves those out, and escapes the format's own escapes.

**Fix.** They are spelt out, as in `<U+FFFD>`. So is the `<` of text that already looks like that. The first fix missed the writer's second list, of C1 controls and noncharacters.

**Cost.** None.

**Test.** `test_a_download_drops_no_character` in tests/explorer/test_exact_figures.py.
