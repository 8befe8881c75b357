# E5e: a heartbeat that a partition had held up got a healthy node replaced

**Found by** the simulator, in seed 12000136 of a2d5058f.

**How it showed.** A node's disk refused writes for 2.5 s, of a dead-after of 5 s, and the network split for 4.4 s meanwhile. An `epoch advance` just after the split replaced the node. Nothing was lost.

**Cause.** A disk fault counts anew after an outage if its node hasn't been heard, since it can't have said that it is well. But a heartbeat from the beginning of the split arrived as that healed, and passed for news that the disk still failed.

**Fix.** Each heartbeat repeats the ledger's time from the last response. One that may be from before the outage counts as silence does.

**Test.** `a_heartbeat_that_an_outage_has_held_up_does_not_show_that_a_disk_still_fails`. The seed has the same history up to that advance, and passes.

**Cost.** A disk that began to fail shortly before an outage has dead-after anew from its end. That was so already whenever its node was not among the first to be heard.
