# net-1: name lookups that hung took the threads that compute, and a dead name server stopped every new connection

**Found by** an independent test of the network.

**It takes.** Two ordinary faults: the name servers are away, and one machine's nodes crash, within f. A rack that had both would do.

**Trigger.** Nodes go by their hosts' names, as by default. The name servers stop answering, which harms nothing, since all connections are open. Then 2 of 20 nodes crash. The gateway has 4 threads.

**Seen.** Within 20 s a GET of 200 KB takes 17 s, and then GETs and PUTs get no answer in 30 s. `/readyz` stays 200, so a balancer keeps the gateway. The other 18 nodes are well and connected.

**Cause.** crates/wire/src/tcp.rs, `dial`, uses tokio's `lookup_host`, which runs `getaddrinfo` on the runtime's blocking pool. crates/shardtide/src/roles/mod.rs limits that pool to threads + 1 ("They only compute"), and `client::compute` encodes and verifies on it. `Link::dial` gives up after 3 s and dials again, but the lookup goes on for 20 s and can't be cancelled. So each dead node keeps about 10 threads (two links), and the queue grows without bound. By that count four dead nodes stop a gateway of 32 cores.

**Fix.** [Lookups](../../crates/host/src/names.rs) run on threads of their own, one at a time for each name, and their results are kept. A dial waits 250 ms for a new result, and then takes the last. A name's first lookup gets 7 s, outside the limit on connecting, and an error says when the name is at fault. A name's addresses are tried 250 ms apart. The ledger's connections go the same way.

**Test.** `lookups_that_hang_take_one_thread_of_their_own_and_stop_no_dial`, `an_address_that_is_silent_or_refuses_hides_no_other`. `scripts/repros net-1` runs the script that first showed it.

**Cost.** A result is used for a second before it is asked for again. While no name server answers, a name keeps its last address. Up to 256 more threads.
