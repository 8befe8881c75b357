# warden-3: a standby fetches WAL from another timeline with the same number, and loses commits

Lost. **Found by** an independent test of who may lead the ledger.

**How it showed.** It begins as [warden-2](warden-2.md): a successor is lost before any other server has heard of its timeline, and the old primary leads again with the same number. The successor had written 600 KB of WAL, none of it confirmed. Five uploads are confirmed by the other two, which then lose power. All three start, with sound disks. The new primary and its synchronous standby have none of the five, and requests get 503 and ask for a rebuild.

**The promise.** 21: a failover loses no certificate.

**Cause.** [Comparing positions](../who-may-lead.md#comparing-positions) takes equal numbers for one timeline, so the lost successor seems to be ahead. The standby streams from it, which overwrites the standby's own file of WAL. Its promotion then fails with "PANIC: invalid contrecord length". It starts again, replays the other's WAL, is past the position in etcd, and leads.

**Fix.** That of [warden-2](warden-2.md): no number is used twice, so the lost successor counts as behind.

**Tests.** Those of warden-2, and `scripts/repros warden-3`.

**Cost.** As for warden-2.
