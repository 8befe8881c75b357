# ledger-lost: a primary with only PostgreSQL's port cut off wasn't replaced

Hang. **Found by** [the table of faults](../patroni.md#faults-of-one-machine).

**How it showed.** Uploads failed until the port was mended, though two machines were well.

**Cause.** Patroni calls its own PostgreSQL over the loopback, so it went on renewing the leader key.

**Fix.** A primary gives up the key if, for 15 s, no standby streams from it though both answer that they run. It does so only if one has streamed from it before, so the lead doesn't go round when the fault is the standbys'. The usual checks of [who may lead](../who-may-lead.md) choose its successor.

**Cost.** If both standbys' ports are cut instead, there is one failover that mends nothing.

The packaged Patroni now [ends the lease early](../early-failover.md), for this fault as for a lost machine.

**What is left.** With a Patroni of your own, losing the primary still stalls uploads for about half a minute. Here it was 25 and 27 s. A new upload gets 503 after 15 s, and Patroni promotes a standby only once the leader's lease of 20 s has run out. One whose body has begun [now waits](../flowing-uploads.md).
`an_upload_waits_for_as_long_as_a_failover_takes` is expected to fail. It runs no Patroni, and keeps one server down for 28 s. So it would notice a more patient gateway, but not a faster failover.

**Test.** `no_ledger_server_that_may_lack_commits_takes_the_lead`, and [the script](../../tests/regression/deploying/a-primary-whose-postgresql-is-cut-off-keeps-the-lead.py).
