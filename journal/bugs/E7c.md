# E7c: a node that kept restarting deleted nothing

**Seen.** With a delay of 60 s, a released slice was still there after five runs of 50 s. One long run deleted it.

**Cause.** The garbage collector's queue was only in memory. So each start began the wait again.

**Fix.** The oldest batch is [saved](../../crates/node/src/gc/saved.rs), with how long it has waited, 64 times in each delay. The others begin again, and each is saved when it is the oldest.
So a node that restarts daily deletes within about twice the delay.

The file condemns nothing, and shortens only the delay. A sliver still goes only if this run's scans condemn it, and the nodes have vouched for a later commit.
Time for which the node was down doesn't count. The file is removed when a scan no longer condemns all of it, and ignored after a rebuild.

Dating the wait by the ledger was rejected. One that has gone back has old dates, so it would be obeyed at once.

**Tests.** `a_node_that_restarts_more_often_than_the_delay_still_deletes`, `time_for_which_it_was_down_does_not_count_nor_a_wait_that_was_called_off`.

**Cost.** A new file, `condemned`, which earlier versions ignore. By arithmetic it has up to 54 MB on a full node, and is written every 67 minutes. A run that is shorter than that adds nothing to the wait.
A slice that comes back and is released again between two scans, as while the node is down, keeps the wait that it had.
