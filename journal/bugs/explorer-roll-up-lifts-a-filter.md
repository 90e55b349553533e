# A roll-up lifted the analyst's own filter

**Found by** a model reading the explorer.

**How it showed.** With only two regions kept, a drill-down and a roll-up showed them all.

**Cause.** The drill-down replaced that filter, and the roll-up removed any of one member.

**Fix.** A drill-down adds a filter that is marked as its own, and only such a one is lifted.

**Cost.** In a link from 0.4.0, a drill-down's filter must be removed by hand.

**Test.** `test_a_roll_up_keeps_the_analysts_own_filter`, in tests/explorer/test_exact_figures.py.
