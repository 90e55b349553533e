# The end of a slot was taken for an offset

**Found by** a model testing input files.

**How it showed.** `infer` made `2026-01-05 09:00-09:20` an instant, which loaded as 18:20.

**Cause.** Any hours and minutes after a dash were an offset.

**Fix.** A load refuses a western offset that no zone has had since 1980. That alone leaves 09:00-10:00, so `infer` keeps a column as text if every time in it has one shape on both sides of the dash.

**Cost.** A column of instants that are all written so must be declared `timestamptz` by hand.

**Test.** `test_infer_takes_no_slots_end_for_an_offset` and `test_an_offset_that_no_zone_has_is_refused`, in `tests/cluster/test_one_reading.py`.
