# check-7: failed uploads became weak blobs, and then lost ones

**Seen.** Uploads failed with their stripes on n − 2f shards. A rebuild made blobs of them, one node lost its disk, and `status` showed them as lost, with a negative margin, for good.

**Cause.** The rebuild kept whatever it could read, and left the repair to the nodes. Until that was done, a fault within f was enough.

**Fix.** Nothing tells such a blob from a certified one that has lost f shards, so it can be neither dropped nor left out of `status`. The rebuild now repairs it before the ledger is served:
it decodes each stripe that lacks a quorum, and sends every holder its slivers. One that can't be repaired is kept and named. In a volume that the operator has given up all stripes may be weak, so those are left to the nodes.

**Test.** `every_stripe_that_is_kept_gets_a_quorum_on_sqlite` and `_on_postgres`, `a_stripe_that_can_not_be_mended_is_kept_and_named`, and the simulator's `fragile-stripes`, which
no longer excuses any stripe.

**Cost.** The rebuild takes longer by reading each weak stripe and sending all its slivers, eight at a time, from one machine. Format: a scratch table in the ledger. Protocol: `Mend`.

**An independent check** went through a rebuild that is killed while it mends, and one in mid-change, and found no loss. One that resumes without a node keeps the counts that it had, so what that node had is left to the nodes' repair.
