# suspect-5: a slow ledger certified a blob that had been lost seconds before

Loss, beyond f. In 0.3.0. **Found by** an independent test.

**How it showed.** A commit took 2.8 s, and half the disks were emptied 2.2 s before it. The answer was 201, and reads got 503.

**Cause.** The nodes were asked again only after 15 s, or if the ledger had counted as away ([waited-commit](waited-commit.md)).

**Fix.** They are asked again whenever the check and the commit together have taken over a second. That asks about the certificate's stripes, and calls no coordinator unless the answers give cause. The old check refreshes the view and looks the blob up, which would add two calls to every upload just when the ledger is slow.

**Test.** `a_commit_that_takes_over_a_second_is_confirmed_only_if_the_nodes_still_have_its_blob`.

**Cost.** One more call to each holder, answered from memory, for an upload whose commit has taken over a second. It was not measured at the peak.

**What is left.** The [last second](last-second.md) stays. And the commit stands though the answer is 503, so the key names the lost blob until it is sent again, and what it displaced has to be undeleted. To undo the commit would be a second edit, which the gateway may not live to make.
