# restore-1: a rebuilt ledger denied, and then deleted, what the old one confirmed after the scan

**Found by** an independent test of the ledger's backup, restore and rebuild.

**How it showed.** The old ledger's machine booted again during or after a rebuild. The waiting nodes joined it, and editors saved files and revoked a token. The rebuilt ledger then gave 404 for those, had their slivers deleted, and took the token.

**Cause.** A rebuilt ledger passed every mark below its first commit, also one above all that the rebuild had seen. The rebuild's last call to the nodes would have noticed, but its errors were dropped.

**Fix.** `History` keeps each scanned disk's mark. The ledger lacks any commit between the highest of those and its own first, wherever it is shown one. A node that joins with a mark above its own scanned one shows the same, since the highest may be from a restored backup. The rebuild doesn't finish if a node has joined. The old ledger is not shut out: it is whole, and a second rebuild has all that it confirmed.

**Test.** `it_does_not_finish_if_a_node_has_followed_a_ledger_since_the_scan`, `a_rebuilt_ledger_notices_a_node_that_has_followed_the_old_one_since`.

**Cost.** Another rebuild, even if the old ledger confirmed nothing. So it is too if a node was scanned on an old copy of its disk, and comes back on a newer.
