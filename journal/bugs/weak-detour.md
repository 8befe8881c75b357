# weak-detour: an upload was confirmed though its first stripes lay in a volume beyond f

Loss. Never released. **Found by** an independent test.

**How it showed.** The holders of 2f shards died a second before an upload's last bytes. It got its certificate 2.5 s later, and one more failure made it unreadable.
If f other shards had missed its first stripes, it was unreadable at once.

**Cause.** The commit demands n − f of its earlier stripes only once the ledger's margin is negative, which takes `dead-after`. Until then the last stripe had failed for want of a quorum, and so stood guard.
Now it takes a [detour](../outages.md) within 2 s. Our own test had let its uploads go on only after the ledger had found the nodes dead.

**Fix.** The gateway's own links count too. If they show over f shards of an earlier stripe's volume away, the stripes must be safe, and are otherwise copied or waited for. A retry that confirms a stored blob does the same.
The last stripe's own volume is exempt, so a slow fleet makes no more audits.

**Test.** `uploads_whose_first_stripes_are_in_a_volume_that_is_away_copy_them_or_wait`, which now also has uploads that end a second after the cut.
