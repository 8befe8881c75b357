# change-13: the margin was far too low while nodes that stay were rebuilding

**How it showed.** One dead node of eleven gave a margin of −900, with 91 shards lacking, and `maintenance` was refused.

**Cause.** A node said that it was behind in a volume, and the margin counted every shard that it had of that volume.

**Fix.** A node keeps its lag for each slice, and names those of such a volume that are up to date. The margin, `maintenance` and a switch go by slices. Naming the sound ones makes an older liveness record safe to read.

**Test.** `a_node_that_rebuilds_one_slice_is_not_behind_with_its_others`; `only_the_slices_that_a_node_is_behind_with_count_against_f`.

**Cost.** A field in the heartbeat and in the liveness record, which is empty unless the node is behind.

**An independent check** read how a switch and `maintenance` use the slices, and what an older liveness record gives, and found nothing.
