# net-1: name lookups that hang take a gateway's computing threads, so it serves nothing, and says that it is ready (open)

**Found by** an independent test of the network.

**It takes.** Two ordinary faults: the name servers are away, and one machine's nodes crash, within f. A rack that had both would do.

**Trigger.** Nodes go by their hosts' names, as by default. The name servers stop answering, which harms nothing, since all connections are open. Then 2 of 20 nodes crash. The gateway has 4 threads.

**Seen.** Within 20 s a GET of 200 KB takes 17 s, and then GETs and PUTs get no answer in 30 s. `/readyz` stays 200, so a balancer keeps the gateway. The other 18 nodes are well and connected.

**Cause.** crates/wire/src/tcp.rs, `dial`, uses tokio's `lookup_host`, which runs `getaddrinfo` on the runtime's blocking pool. crates/shardtide/src/roles/mod.rs limits that pool to threads + 1 ("They only compute"), and `client::compute` encodes and verifies on it. `Link::dial` gives up after 3 s and dials again, but the lookup goes on for 20 s and can't be cancelled. So each dead node keeps about 10 threads (two links), and the queue grows without bound. By that count four dead nodes stop a gateway of 32 cores.

**The same mistake.** A node's pool is threads + 3 (roles/mod.rs), and does its disk work. When the name servers stopped 3 s after the first committee, with peers still to be dialled and **no node down**, uploads got 503 from all 20 nodes, "no answer in time" and then "the disk is slow". A change of one node in the same outage did not show it. The coordinator plans on the pool that it resolves on too, but that has 512 threads.

**Why it is open.** No fix has been tried yet. Suggested, from reading: resolve on threads of their own, with one lookup in flight for each name, and dial the last known address meanwhile.

**Test.** `scripts/repros net-1` runs [its script](../../repros/net/a-name-lookup-that-hangs-stops-all-reads-and-uploads.py), which is expected to show the bug.
