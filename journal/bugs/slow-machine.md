# slow-machine: two tests failed on a slow machine, by their own fault

**Found by** full runs of the tests on a crowded machine.

**`a_lost_blob_is_named_and_holds_up_no_change`** wipes eight nodes and starts them. If they took over `--dead-after` to make their new stores, `status` named the blob as out of reach.
The test took that for the nodes' own finding, and looked again when they were back and had yet to ask each other. It shows with up to 150 ms added to each fsync.
It now waits for their first reports, and judges the name and the warning in one `status`.

**`dead_nodes_are_replaced_in_a_fleet_that_is_nearly_full`** got `LeaseClosed`. Its gateway shared one connection with 3,800 nodes' heartbeats, so on a starved machine each call waited longer
behind them, up to two minutes. And it didn't renew its leases, which close after one. It now has a connection of its own, and renews them.
The heartbeats and the limits are the same, so it still needs an optimised build, and two processors for the heartbeats beside one for the plan.

**Cost.** None: the product is unchanged.
