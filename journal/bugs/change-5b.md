# change-5b: the bound had no time for each blob

**Fixed,** in four steps.

**How it showed.** On the grid, on four busy cores, rebuilding 4,000 small blobs took about 30 s, of a bound of 15 s.

**Cause.** The bound counted only bytes. Calls for sums are made for an extent at a time, and each blob begins an extent, however small it is. [change-5](change-5.md) has what was tried.

**Fix.** The bound has 3 ms for each blob of which a node is to have slivers, on the node with the most. No repair rate shortens that, and a derived rate leaves room for it in the epoch, but doubles at most.

That is the work which was measured: 30 s of four cores, over ten nodes and 4,000 blobs, is 3 ms. Another run, on a busy machine, had used 109 s of processor, or 2.7 ms, when it was cut short.
Time for each *stripe* would be slack, since a long blob's stripes share their calls: it would add 12 days for a node of 20 TB.

**Tests.** `the_bound_has_a_millisecond_for_each_stripe`, whose blobs have one each, and `the_time_for_blobs_is_in_the_epoch_and_no_rate_shortens_it`.

**Cost.** 40 PB in blobs of 1 GB, with each node in half of the volumes, adds 17 hours, so a derived rate is 15% higher. A change's record in the ledger has one more field.

**What it takes** is a core for each node. That second run had ten nodes on about two, and gave up at 50 s, twice the bound that it then had.

**An independent check** ran the first case twice, with ten nodes on five cores of a busy machine, and a bound of 29 s. Once the change took 26.9 s, and 102 s of processor. Once, beside a build, it gave up on seven holders at 58 s, after 144.
So the 3 ms is real work (2.5 and 3.6 ms) with no margin, and nothing measures the processors. `small_blobs_on_a_crowded_machine_are_rebuilt_within_the_bound` showed what was left.
Under Red Stuff, and in a change that rebuilds nothing, the time is allowed without having been measured.

It also found that the fix could lift the limit on repair. The derived rate had to fit what the blobs left of the epoch, which with 150 million on a node is next to nothing: 17 GB/s, for 134 MB/s.
Now blobs take half of that time at most, and the plan says when they are why a change may not fit: `blobs_that_fill_the_epoch_do_not_lift_the_limit_on_repair`.

**The second fix** joins the calls for one survivor, up to 64 sums, so that its fetches are joined too. That test now passes. The bound keeps its 3 ms.

**That left** decodes. With 1,000 shards on eleven nodes, one node is 9% of them, and many blobs were decoded, each with calls of its own. 600 such blobs took 19 CPU s before that fix and 21 after,
and on a very busy machine both changes gave up, at twice their bound. In the simulator, with 500 shards and 300 blobs, all ten holders were unready at the bound.
With 1,000 shards none is for 10 blobs, two are for 200, and ten for 500.

**The third fix.** Those blobs had short sums. They were decoded because that moves fewer bytes where a sliver is mostly checksums, and the plan took no account of calls.
A holder now asks for sums if all of a stripe's together take at most 256 KB, and have at most ten terms on average. A decoder goes by the old rule, so it still serves holders of 0.2.0.
That case now decodes nothing, and keeps the bound: `so_are_those_whose_decodes_would_move_fewer_bytes`. It costs up to 256 KB of traffic for each such stripe, within the 11 times that are promised.

**That left** the decodes that can't be avoided, as when two dead nodes share columns. With 21 nodes and 500 shards, 10 blobs keep the bound. Of 300, 124 were decoded by then, and 15 holders were unready.

**The fourth fix.** A survivor's small jobs go [in step](../../crates/node/src/heal/in_step.rs). Each step waits for the node's next tick, the fetches for one helper become one call, and the other calls share their packets.
We had thought that this takes new calls. It doesn't: a fetch already names a list of stripes, and a link writes all that is queued at once.

| the machine takes 1,270 packets a second, and the bound is 16 s | unready at the bound | its longest queue, s |
| --- | --- | --- |
| decodes in step, at a fixed 125 ms | 15 | 2.5 |
| sums too, and a tick that grows to 1 s while calls queue | none; the last was ready at 12.8 s | 1.1 |

The first row was a wrong guess that only decodes mattered. Counting packets by size showed fetches of one sliver: each of 15 holders asked each of 19 survivors for a few sums, and each of those calls asked 18 helpers.
And a tick that is far shorter than the queue joins little. The two remedies were not run apart. The first four seconds are all dials, which is [C5](C5.md).

**Test.** `small_blobs_on_a_crowded_machine_are_decoded_within_the_bound`, which was expected to fail.

**Cost.** A lone small sum waits up to 125 ms, and a lone small decode up to three times that. One helper's failure fails all the jobs that shared its call.
