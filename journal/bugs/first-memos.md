# first-memos: a ledger that is lost in a cluster's first second needs `--abandon-volumes` (open)

**Found by** [a test](recovery-2d.md#a-clusters-first-second) that lost its ledger just after the founding.

**How it shows.** Every node is listed, and the rebuild says that a volume lacks over f shards. It changes nothing.

**Cause.** A node that has had no memo stands for a shard only if it has half of that volume's stripes. Otherwise it looks like a wiped one, which must not count. In the first second one upload that is cut short is enough.

**No fix was built.** Nothing would have to be stored until n − f shards' holders have a memo. `local up` waits for the memos, and a real fleet doesn't.

**Test.** `an_upload_that_was_cut_short_before_the_first_memos_stops_no_rebuild` is expected to fail. It also shows that the same disks pass once they have memos.
