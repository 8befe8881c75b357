# sexton-1: before an upgrade is finished, a fast coordinator dates deletions

Wrong. **Fixed. Found by** an independent test of the fix of [herald-2](herald-2.md), which caused it.

**How it shows.** An upgrade from 0.2.0 is not finished, and the coordinator's clock is 40 s fast. The gateway and the nodes outvote it. Deletions and their events are dated 40 s late all the same. So `undelete --since` also brings back a cut that was deleted 5 s before that date, and exits with 0.

**The promise.** [operating.md](../../docs/operating.md#a-wrong-clock): "An outvoted clock changes no date."

**Cause.** `ReportedDate::after_wait` prefers the coordinator's date to the gateway's if it is up to a minute later. Gateways correct that date only from cluster version 12. By reading, the same holds between a coordinator's start and the first report.

**Fix.** The coordinator's date may be later than the gateway's only by the time that the ledger's clock has run since the edit's key was issued. The further minute, which covers a failover, is for a clock that a gateway has checked in the last 30 s.

**Cost.** Until an upgrade is finished, or a new coordinator has been checked, an edit that has waited through an outage of the ledger is dated early by that outage.

**Tests.** `only_a_checked_clock_dates_an_edit_later_than_its_wait_explains`, and the script (last in 8a78b3d5).
