# E7c: a node that kept restarting deleted nothing

**Seen.** With a delay of 60 s, a released slice was still there after five runs of 50 s. One long run deleted it.

**Cause.** The garbage collector's queue was only in memory. So each start began the wait again.

**Fix.** The oldest batch is [saved](../../crates/node/src/gc/saved.rs), with how long it has waited, 64 times in each delay. The others begin again, and each is saved when it is the oldest.
So a node that restarts daily deletes within about twice the delay.

The file condemns nothing, and shortens only the delay. A sliver still goes only if this run's scans condemn it, and the nodes have vouched for a later commit.
Time for which the node was down doesn't count. The file is removed when a scan no longer condemns all of it, and ignored after a rebuild, or if the epoch has gone back or two ahead.

Dating the wait by the ledger was rejected. One that has gone back has old dates, so it would be obeyed at once.

**Tests.** `a_node_that_restarts_more_often_than_the_delay_still_deletes`, `time_for_which_it_was_down_does_not_count_nor_a_wait_that_was_called_off`.

**Cost.** A new file, `condemned`, which earlier versions ignore. By arithmetic it has up to 54 MB on a full node, and is written every 67 minutes. A run that is shorter than that adds nothing to the wait.

**An independent check** found three ways to delete before the ledger had said so for the whole delay. The wait went on after a rebuild that wasn't noted on that disk, under a ledger that had gone back by an epoch,
and for a slice that had come back and been released again while the node was down. An old copy of the disk did the same. The file now has the ledger's last rebuild and its epoch, as the heartbeat gave them
(`nor_after_a_rebuild_though_that_is_not_noted_on_the_disk` and the three tests before it). By reading, a rotten or torn file fails its checksum, and the wait begins again.
