# revive-5: `status` offered nodes that kept a rebuild's fragments for unplugging

**Found by** an independent test of the fixes to the rebuild.

**How it showed.** A rebuild gave blobs up, and its change retired two nodes that alone had some of their fragments. `status` said that they could be stopped. Once they were erased, a second rebuild couldn't bring the blobs back.

**Cause.** Fragments are handed to nobody, and `status` didn't look at them.

**Fix.** While blobs are given up and fragments are spared, `status` offers no machine, and says why. So does the rebuild's output. Those nodes' state is still `retired`.

**Test.** `no_node_is_offered_for_unplugging_while_it_may_keep_fragments_of_a_lost_blob`.

**Cost.** None.
