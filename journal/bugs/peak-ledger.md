# peak-ledger: uploads collapse at the peak if the ledger's primary is slow

**Open.** An outage, with no wrong answer. **Found** [on 500 machines](../redesigns-on-machines.md#b-a-change-on-500-machines), at 4,000 uploads a minute, with a third to a half of the primary's four cores stolen, and round trips of 2 ms.

**How it showed.** These are medians in the calm, in s, on gateways that had idle cores:

| | four gateways | five others |
| --- | --- | --- |
| HEAD of a blob; a read | 0.05 to 0.1; 0.2 | 0.06 to 0.14; 0.2 |
| a 404; a certificate | 0.6 to 1.0; 0.6 to 1.1 | 4.9 to 6.0; 5.1 to 6.8 |
| an upload under 4 MB; over 25 MB | 0.9 to 1.0; 1.3 to 1.5 | 6.0 to 7.7; 6.0 to 9.1 |

In the change those waits passed the clients' timeout. They sent everything again, and over half of the uploads gave up.

**Cause.** Not traced. The wait is the same whatever the size, and a certificate has it too, so it is no node's. It looks like a queue for the ledger's lock, which is far longer at one coordinator than at another. Neither a gateway's coordinator nor the time that the lock is held was sampled.
8a78b3d5 bore this load with a primary that had less stolen, so we don't know whether this is new. Since then a commit also records its stripes and counts usage, and each holder of the record has had its rows encrypted for it. An `fsck` ran meanwhile.

**To try.** Three coordinators on one machine, 70 small uploads a second, a delay of 2 ms to PostgreSQL, and a throttled primary, beside 8a78b3d5. Count the round trips under the lock.

**Test.** None.
