# leads-3: a rebuild called the leavers that it had left out retired

**Found by** an independent test of the operator's tools.

**How it showed.** Three nodes were `retiring` in the backup, and had handed nothing over. After a rebuild without them `status` had them under "Can unplug", though only they could bring the blobs back.

**Cause.** Every leaver of the backup became a member, so that it couldn't come back as a new node. A leaver with no slices is `retired`.

**Fix.** If over f shards or any blobs are given up, a missing leaver that had slices is left out, as any other node is.

**Test.** `leavers_that_may_have_what_is_missing_do_not_pass_for_retired`.

**Cost.** The operator has to retire it again.
