# Slow commits must not become an outage

An independent test delayed each sync of the primary by 1 s. With three coordinators no upload finished for 29 s. With one, the longest stall was 5 s. So the work could be done, and we threw it away.

Every transaction holds the `head` row until its commit has synced. Three things then added up.

1. **The wait for a row isn't fair.** When the row changes, its waiters race for the new version, and so does the coordinator that has just committed. One could lose for longer than `lock_timeout`, 4 s.
2. **The limits were fixed.** 5 s covered the wait for the lock and the commit together.
3. **A failure failed the whole queue,** including decisions that had not been run. Their callers tried again, behind everybody else.

## What was chosen

- Each transaction first takes an advisory lock, in the same message. PostgreSQL grants those in the order of arrival. The row is still the lock that matters, so a coordinator of an earlier release, which doesn't queue, is safe beside them.
- The limit is three times the slowest recent transaction, from 5 s to 15 s, after which no gateway waits. It applies to the wait for the lock, and again to the rest. A transaction that fails counts too, or a coordinator whose turn always came too late would never learn.
- A decision that only waited outlives one failed transaction. So it also crosses a failover without an error. It fails at once if no server can be reached, so that its caller tries another coordinator. It fails at the second, so that one whose prefetch is the trouble can't stay for ever.

| not chosen | |
| --- | --- |
| one coordinator sequences, and the others forward to it | It would make a commit of 1 s cost 1 s and not 3. But it adds a lease, a hop and a second kind of failover, for a state that [now lasts 6 s](early-failover.md) unless all the disks are slow |
| releasing the lock before the sync | It needs a second proof that a commit is durable, for every answer |

## What it costs

While the ledger commits nothing, a coordinator's callers get their error later: after up to two limits, where it was one of 5 s. Gateways and commands have limits of their own.
