# words-1: blobs on dead disks passed for saved while their nodes ran

**Found by** an independent test of the promises' words.

**How it showed.** Three disks of ten failed every read. `status` named blobs as lost, yet `HEAD`, listings and copies passed them, `put` exited with 0 and sent nothing, and new blobs were certified on parts that lay there.

**Cause.** A node answered gateways from its index in memory, and refused only if its reads hung.

**Fix.** A node whose reads fail says that it has nothing, and a gateway takes the same from its view. One that has yet to check its roots after a rebuild says so, and counts as silent, except about an upload that is under way. Every guard uses that [one count](../../crates/client/src/health.rs). Beyond f an upload's last stripe is counted too, since such a disk may still take writes.

**Test.** `what_lies_on_disks_that_fail_every_read_does_not_pass_for_saved`.

**Cost.** A field in `Holding`. After a rebuild `HEAD` and S3's listings may get 503 until the nodes have checked their roots.

**An independent check** found that the first fix denied an upload's parts while disks failed their reads only for a while, and SDKs then abort the upload. Such a node now says why it has nothing,
and for parts it counts as away, like a dead one: the answer is 503. The test has that too.
