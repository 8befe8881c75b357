# core-5: an unfinished upload made a change read back dropped stripes

**Found by** an independent test of the core.

**How it showed.** Behind one unfinished upload lay 40 dropped duplicates. The change took 76 s of 20, and gave up on all ten nodes.

**Cause.** Reading back skipped only garbage, which takes a closed extent. T counts only live stripes.

**Fix.** It skips all that is not live, once the live set has been whole in the epoch. A stripe that is certified later takes this epoch's acknowledgements, and is read in the next change.

**Test.** `what_is_not_live_is_not_read_back_though_its_extent_is_open`.

**Cost.** None.
