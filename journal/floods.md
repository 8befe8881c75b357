# Connections that never authenticate

Each port had its own rule, and each rule let a stranger in as an equal. A gateway gave any socket one of its 10,000 places for two minutes.
The metrics port had no limits. The cluster's own ports began 128 handshakes at once, each holding its slot for 250 ms, so they accepted only
512 silent dials a second, and members waited in the kernel's queue until they gave up.

Now one type, [`Admission`](../crates/wire/src/admission.rs), serves them all, and the server's handshake slots are gone. A server keeps 4,096
unauthenticated connections, for 20 s each, and closes the oldest for a newcomer. An HTTP one gets a single answer. What it can make the server
buffer is small: a head of 32 KiB on a gateway and 8 KiB for metrics, or a handshake of 4 KiB.

`scripts/measure-floods` (at 9057212), one run each, with a debug build on a busy machine. Memory is the process's peak; a calm gateway has 33 MB.

| flood | 0.1 | now |
| --- | --- | --- |
| 10,010 silent sockets on a gateway's API, or on its S3 port | uploads waited 110 s | 0.02 s |
| the same, each after a `/healthz` | 117 s | 0.02 s |
| the same, each with 31 KB of an unfinished head | 110 s; 817 MB | 0.02 s; 354 MB |
| 4,000 unfinished heads of 250 KB | 1,131 MB | 98 MB |
| a node's metrics: 2,000 unfinished heads of 400 KB | 860 MB | 54 MB |
| a node's metrics: 10,010 of 7 KB | 314 MB | 150 MB |
| a node's own port: 4,000 unfinished handshakes of 64 KB | 326 MB | 34 MB |
| a node's own port: 10,010 of 3 KB | 145 MB | 124 MB |
| 1,000 silent dials a second at a coordinator | a new gateway hadn't joined after 30 s | 0.05 s |
| 4,000 and 10,000 a second | the same | 0.06 and 0.26 s |

## Real crowds

Evicting the oldest can turn on real callers: when a coordinator restarts, they arrive faster than they finish. So nobody is evicted in their
first second, and until then the server stops accepting. With every place held by a stranger, 4,000 members that dialled at once all got in at
the first try, in 1.1 to 1.3 s over three runs.

| 3,000 editors dial at once, and send their requests | got in at the first try |
| --- | --- |
| 2 s later | all |
| 0.9 s later, during 1,000 silent dials a second | all |
| 2 s later, during the same | 2,024 |

The last row is the limit: the crowd leaves 1,096 places, which the flood uses up in 1.1 s. The rest must dial again.

These were weighed, and not built:

- **Refusing newcomers when full** is what the gateway did.
- **Evicting silent connections first** is defeated by one byte.
- **Evicting from the busiest address** would mend the last row if the flood had one source. But behind a load balancer every caller has one
  address, and otherwise the busiest may be an office of editors.

## S3 bodies

`s3s` gathers an XML body of up to 20 MB, with no deadline, and we kept a second copy for its checksum. It gathers each signed chunk too.
Both were outside `--memory`. Now a body is held back until its request is authorised, and XML is limited to 4 MiB and 120 s. XML or a chunk
of over 256 KiB first takes memory from a pool of its own. The usual ones are smaller, so whoever fills that pool stops no usual upload.

| unfinished, with a write token | 0.1 | now |
| --- | --- | --- |
| 40 POSTs of 20 MB | 2,040 MB | refused; 35 MB |
| 100 POSTs of 4 MB | 1,042 MB | 68 MB |
| 100 signed chunks of 8 MiB | 874 MB | 164 MB |
