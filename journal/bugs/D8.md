# D8: a transfer that had begun failed after 20 s without memory

**Seen.** 31 transfers, too few to be turned away, each need a whole pool for a second. The last ten failed with "the gateway is overloaded".

**Cause.** `Pool::take` gave up after a fixed time, whether or not the queue moved. That also ended a deadlock: an upload with too little to make a stripe of
kept its memory while it waited for more, so enough of them waited for each other until they failed.

**Fix.** A transfer that has been let in waits for its turn, and nobody can pass it. It gives up only if nobody in its queue has been served for 60 s, which outlasts
a stripe that waits for both the nodes and the ledger. An upload gives back what it has of a pool before it waits for more.
S3's 120 s for a silent upload no longer count the wait for memory of a signed chunk, or of a part that is being copied.
Work that loses nothing by a refusal still waits 20 s: XML that hasn't been read, listings, large answers, checks of health and calls to a coordinator.

**Tests.** `a_transfer_that_has_begun_waits_for_as_long_as_the_queue_moves`, `uploads_that_have_filled_the_pool_do_not_wait_for_each_other`, `nobody_waits_for_ever_in_a_queue_that_stands_still`, `only_an_editors_own_silence_ends_an_upload`.

**Cost.** Beyond f, when each stripe takes 20 s to fail, an upload at the back of a queue gets its 503 later. While an upload waits, up to 64 KB of it is outside `--memory`.

**Left.** Clients that hold a whole pool and send nothing still fail those that wait, after 60 s. Uploads no longer can: a silent one gives its memory up, [however little it has sent](access-2.md).
For the other pools that breaks no promise: the guarantees say that a token can hold them, and that an admin can then revoke it. Those that wait get 503, and lose nothing.

**An independent check** saw `only_an_editors_own_silence_ends_an_upload` fail without the fix. It found that the fix had also taken away a signed chunk's 120 s to arrive: one byte every two minutes kept 8 MiB for ever.
They now run from when it has its memory (`a_chunk_has_two_minutes_to_arrive_once_it_has_its_memory`). By reading, no wait holds memory that only its own end would free, and a wait has only those ahead of it to outlast.
