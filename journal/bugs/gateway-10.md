# gateway-10: a read was refused because its gateway had missed a change

**Seen.** 503, or a download cut short, with no node failed: the gateway had missed a whole change, and the retired nodes were silent.

**Cause.** A try with an old view was repeated only if the stripe was newer than that view. And a read gave up after 1.5 s, where a view may lag by 2.

**Fix.** Before a read or an upload gives up, it looks whether the epoch has moved on since its try, and asks the ledger if its view doesn't show that.

**Test.** `a_gateway_that_has_missed_a_whole_change_reads_a_blob_from_before_it`. `a_read_that_began_with_a_view_from_before_its_stripe_is_tried_again` covers
the half that had been fixed without a test.

**Cost.** A request that fails for want of nodes takes one more transaction, and up to 2 s longer if the ledger is silent too.

**An independent check** took the fix out, and saw both tests fail with "only 0 slivers". Each further try needs a newer epoch, so a read can't loop.

**Later,** both passed without the fix: since [recovery-8b](recovery-8b.md) their lookup waited for the silent nodes, and refreshed the view before the read began.
They now look the blob up through another gateway, check that the view is old, and fail again without the fix.
