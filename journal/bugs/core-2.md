# core-2: a fresh copy was thrown away for one with no margin

**Found by** an independent test of the core.

**How it showed.** 2f shards were lost and superseded. A master that was uploaded again got its old certificate, and its new stripes were dropped. One more failure lost it. `put` sent nothing at all, and an upload in parts was certified on as few shards.

**Cause.** A copy counted as good if it could be read, at n − 2f.

**Fix.** A copy is *safe* at n − f. The old one stays only if the nodes show it to be safe, or if it can be read and the fresh one is no safer. `put` skips only a safe one.
While the margin is negative or a loss is known, no upload is committed or confirmed again unless n − f shards say that they have every stripe, and `put` is told to [send its parts again](weak-parts.md). Within f nothing is refused for this.
A download that fails looks its blob up again, and goes on with the copy that has replaced its own.

**Test.** `beyond_f_no_upload_is_confirmed_on_a_copy_that_is_not_safe`, `a_download_goes_on_with_the_copy_that_has_replaced_its_own`.

**Cost.** Beyond f each upload takes another round to the nodes, and S3's completion of weak parts gets 503 until they heal or are sent again. A duplicate waits for n − f answers, not n − 2f.
