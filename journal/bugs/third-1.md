# third-1: a later rebuild ended the week that an earlier one had promised

**Found by** an independent test of the third round of fixes to the rebuild.

**Seen.** A rebuild lacked blobs that its ledger didn't know of. After a second, from that ledger, `status` offered the nodes that kept their fragments.

**Cause.** The fix of [manual-3](manual-3.md) went only by what this run lacked.

**Fix.** A rebuild also spares everything if its backup still does, or if the record shows an earlier rebuild that lacked edits. One that found no record and lacked nodes now writes that row too.

**Test.** `what_one_rebuild_may_have_missed_is_spared_however_far_off_and_by_the_next_too`. Its two scripts need 6b9345b's program in `$OLD_SHARDTIDE`, and [also take back](../patches/third-1.patch) a node that is `retiring`.

**Cost.** The week begins anew, even if the second rebuild has found everything.
