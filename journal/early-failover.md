# Ending a lease early

Losing the primary's machine stalled uploads for 26 to 29 s, of which 20 were Patroni's least lease and 3.5 the wait for a synchronous standby. A primary whose disk hung [kept the lead for ever](bugs/sick-ledger.md).

The lease was never the fence: etcd may [revoke it at any time](bugs/roll-4.md). A primary confirms only through the one standby that `/sync` names, and names another only by comparing and setting `/sync`. So that standby may take over whenever it likes, and a wrong guess costs a failover but no commit. The [model check](unconfirmed-primary.md#the-model-check) has no lease at all.

## Noticing

Each standby asks the primary four times a second for an answer, and for a commit that waits for no standby. It also times its own PostgreSQL, and a sync of its own disk.

| the primary is | when | counted only while |
| --- | --- | --- |
| silent | it hasn't answered as a primary for 3 s | the standby's thread and PostgreSQL take under 0.5 s |
| late | no commit has taken under 0.4 s for 6 s | the same, and the standby's own syncs are four times as quick |

The verdict is a tag in Patroni's status. The synchronous standby takes over if every other standby has it too, if it has run ever since it caught up, and if it has the recorded position. One transaction takes the leader key and `/sync`.

The primary watches its standbys by `flush_lag`. If the synchronous one takes over 0.4 s for 3 s, and the other under a quarter of that, `/sync` passes on [as ever](bugs/sync-gap.md).

| option | |
| --- | --- |
| the primary judges its own disk | Its Patroni, its etcd and its log may be on that disk. It can't report its own loss either, so there would be two mechanisms |
| a shorter lease | Patroni allows none under 20 s, and a busy primary would lose it |
| deleting the key, and leaving the rest to Patroni | A primary that is only slow takes it back at once, and standbys don't race while it answers |
| taking the key, and `/sync` in the next loop | The old primary sees its standby leave, and may name the third in between |
| `ANY 1` of both standbys | The old primary would confirm through the third. The model loses a commit in three steps |
| watching the WAL that arrives | An idle ledger looks like a hung one |

## The rest of the stall

- **The third server may be ahead of the successor,** and surely is if a slow primary goes on sending. It would need a rewind, which waits for a checkpoint, while commits wait for it. So the successor first waits until the third streams from it, and fetches whatever that has more.
- Patroni makes a standby's slot only after the promotion, so the successor makes it beforehand.
- Patroni looks once a second whether the promotion has ended, and whether a standby has joined. Both now take a tenth of that.
- If the lost machine also led etcd, a call that was under way waits for its timeout of 3 s. That runs beside the 3 s of silence, and is why a shorter silence would gain little.

## What we got wrong

- At first a primary that said why it refused a connection counted as alive, for fear of a failover at each clean stop or new password. But a primary that has lost etcd demotes itself and keeps its key, and a clean stop can take as long as its checkpoint. Both are outages, so any failure counts.
- We took a standby with no `flush_lag` for one of which nothing is known. But PostgreSQL clears it whenever a standby has caught up, so it was the best one that was passed over. The trials' load hid that. Under a lighter one a late standby kept its role for over a minute.
