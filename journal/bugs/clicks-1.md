# clicks-1: Start the change gives a change another bound than its preview told

**Found by** an independent test of the pages' fixes. The fix of [page-14](page-14.md) caused it.

**Steps.**

1. Run ten nodes on the grid with 100 shards, on disks that read 8 MB/s (`slow` and `arm` of `faultfs`). Save eight blobs of 24 MB, and wait 20 s.
2. In the console, as an admin, press **Preview the next change**. It says "Takes at most 30 s".
3. Have four clients download for 18 s, and upload nothing.
4. Press **Start the change**.

**Seen.** "It takes at most 3 min 18 s." Without the downloads, or with 0.2.0, the change has the bound of its preview.

**The promise.** Promise 11: a change's bound is the one that its plan told beforehand.

**Cause.** To compare the nodes, `preview` in `crates/gateway/console/actions.js` asks for `epoch/plan` again. An admin's plan records the disks' newest figures (`snapshot_to_tell`), so the change goes by a plan that nobody saw.

**Fix.** The console asks for no second plan, since [the coordinator compares](page-14.md).

**Test.** `only_the_change_that_was_previewed_is_started`.

**Cost.** None.
