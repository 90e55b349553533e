# `status` called live members down

**Found by** CI, in `test_status_has_the_promised_fields` under the thread sanitizer, at a load average of 130.

**How it showed.** `status --check` said that four catalog members were down, a moment after all five were up, and while the controllers were using them.

**Cause.** Each member had one probe of two seconds. Whether the members or the command were short of CPU is not known.

**Fix.** A member that gives no answer is asked once more.

**Cost.** `status` takes two seconds longer beside a silent member.

**Test.** `tests/cluster/test_slow_answer.py`.
