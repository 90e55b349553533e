# A download rounded long numerics

**Found by** a model reading the explorer.

**How it showed.** 123456789012.345678 became 123456789012.346 in the workbook.

**Cause.** Only a number's size was checked against a spreadsheet's 15 digits, not its digits.

**Fix.** A fact's value, total, extreme or change with more digits is text. Means and doubles stay numbers unless they would lose one of the two places that the page shows.

**Cost.** Such cells can't be summed in the spreadsheet.

**Test.** `test_a_download_rounds_no_exact_figure`, in tests/explorer/test_exact_figures.py.
