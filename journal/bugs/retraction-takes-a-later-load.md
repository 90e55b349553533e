# A `retract --where` removed the facts of a load that began after it

**Found by** a model testing [the fix of the order of commands](retried-load-undoes-a-later-correction.md).

**How it showed.** A retraction was paused, or was merely slow. The right facts were then loaded and acknowledged, and the retraction removed them too.

**Cause.** It reads under no lock, and took its place only to commit. It then extended its mark to every batch that had come meanwhile. The first fix left that alone as intended.

**Fix.** It takes its place before it reads. It still reads beside earlier loads. Sparing later batches instead would need each batch to record its place, and a mark with gaps.

**Cost.** Later loads of the table wait for all of it, where they waited for its last step.

**Test.** `test_one_that_is_paused_before_its_commit_undoes_no_later_one` in tests/cluster/test_lost_answers.py.
