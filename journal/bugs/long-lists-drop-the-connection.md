# A participant's list of some hundreds of codes fails with 08006

**Found by** random statements: seed 10096214, on ab4d50c.

**How it showed.** `string_agg` of 900 codes for each of 30 participants gave "the connection to the coordinator was lost", every time. 0.3.0 did too.

**Cause.** The words of a packed list were combined one after another, each three levels deeper than the last. Protobuf parses no message deeper than 100.

**Fix.** They are combined by halves, as are the inputs of any probe.

**What failed.** I first blamed the list's length alone, but 1,000 sorted codes passed.

**Cost.** None.

**Test.** tests/cluster/test_long_lists.py.
