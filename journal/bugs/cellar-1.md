# cellar-1: a rebuild with a fast clock dates every later check in the future

Wrong. **Found by** an independent test of the operator's tools.

**How it shows.** `ledger rebuild` runs on a machine whose clock is 90 days fast, and every other clock is right. It gives no warning. A blob that is newer than the backup then has that date as `certified`. After one `fsck`, its `last_checked` is 90 days ahead too. So a report of the blobs that are overdue for a check can't name it until then.

**The promise.** No one machine's clock decides a date. Also 9: every sliver has been verified since `last_checked`.

**Cause.** The rebuild dates such a blob by its own machine's clock: only gateways report the voted date to the ledger, and none runs. `protocol::fixity::last_checked` then raises the date of every check to that of the certificate.

**Fix.** None yet. The rebuild could compare its clock with the nodes' before it changes anything.

**Test.** [The script](../../tests/regression/rebuild/a-rebuild-with-a-fast-clock-dates-every-later-check-in-the-future.py).
