# D5: a failover can outlast the 15 s that uploads wait

**Breaks no promise.** That is that a failover loses no certificate and denies no blob, and that uploads wait up to 15 s for it and then get 503, which may be retried. How long PostgreSQL takes is set in Patroni.

The [17 to 20 s](../ledger.md#failover) were from the fault until ten more uploads had been saved, at a load average of 160. No upload failed in those runs.
