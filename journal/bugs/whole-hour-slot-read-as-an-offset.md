# A slot that ended on the hour was still an offset

**Found by** a model testing the readers of files.

**How it showed.** `14:00-15:00` loaded as 05:00 of the next day, and `infer` took `T22:00-06:00` for proof of instants.

**Cause.** [The first fix](slot-read-as-an-offset.md) allowed any whole or half hour, and no slot after a T could pass midnight.

**Fix.** A time in the shape of a slot needs an offset that a place has had since 1980. For `infer`, a slot of up to twelve hours may pass midnight. `09:00-10:00` in a declared `timestamptz` is still Hawaii's time, since the schema chose.

**Cost.** A column of evening instants with no seconds must be declared `timestamptz` by hand.

**Test.** `test_a_slot_may_end_on_the_hour`, in `tests/cluster/test_doubted_readings.py`.
