# third-2, third-5: what manual-5's fix left

**Found by** an independent test of the fix of [manual-5](manual-5.md).

**How it showed.** Where two copies differed only on nodes that a rebuild merely reads from, in a volume that was given up, a blob still got the rotten one, with exit 0 (third-2).
And a small blob that had rotted and been uploaded again stopped a healthy fleet's rebuild until it got `--abandon-volumes` (third-5).

**Cause.** Those nodes' shards don't count, so the copies tied. Nor were nodes asked that had just been given slivers. And the scan failed at any last stripe that it couldn't read.

**Fix.** A copy that can be read, from whichever nodes, goes before one that can't, and every node is asked. The refusal for a last stripe waits until the roots are indexed, and is dropped if another with its root was read.

**Tests.** `a_copy_that_can_be_read_is_chosen_though_no_shard_of_it_counts`, `so_it_does_if_both_are_on_nodes_that_are_only_read_from`, `a_rotten_last_stripe_stops_no_rebuild_if_it_has_a_sound_copy`, and `scripts/repros third-2 third-5`.

**Cost.** A read fault that strikes up to 100 last stripes is reported after the scan, and not at once. With more, or if no node can say what a rotten stripe's root was, the flag is still needed.
