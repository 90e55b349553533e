# An empty first page hid a folder in S3

**Found by** a model testing input files.

**How it showed.** In a bucket with many deleted keys, a Delta table's replaced file loaded beside its replacement, and a plain folder was said not to exist.

**Cause.** Arrow asks for one page to tell whether a prefix is a folder. Any failure of the search for a log was also excused, with a note.

**Fix.** The search follows tokens until it has a key or the listing ends. Only status 403 is excused.

**Cost.** A request for each empty page.

**Test.** `test_an_empty_page_hides_no_folder` and `test_only_a_lack_of_rights_excuses_the_search_for_a_log`, in `tests/cluster/test_s3_faults.py`.
