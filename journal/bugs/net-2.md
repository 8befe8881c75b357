# net-2: name lookups that hung took the threads that compute, and a dead name server stopped every new connection

**Found by** an independent test of the network.

**It takes.** One ordinary fault, of a redundant server, and then any restart or failover.

**Trigger.** resolv.conf has two servers and default options. The first stops answering, so each lookup succeeds after 5 s. `psql` reaches the ledger by the same URL in 5.0 s. A node is restarted, and then PostgreSQL.

**Seen.** The node never joins again ("waiting to join: c2:7410: no sign of life for 3s"), and counts as dead. After PostgreSQL's restart of one second, no coordinator ever reconnects, and every upload gets 503, "it gave no answer in time". No message mentions names. With two nodes restarted, `status` also called 13 healthy nodes sick, since their new watchers could not dial them: "650 shards too many have failed".

**Cause.** The lookup counts towards time limits that are shorter than the resolver's first retry, and its result is thrown away. crates/wire/src/link.rs, `Link::dial`: 3 s, on every link but repair's. crates/ledger/src/database.rs, `CONNECT_WITHIN`: 3 s, in `connect` and `promotion_of`. crates/ledger/src/reader.rs, `READ_WITHIN`: 3 s.

**Fix.** [Lookups](../../crates/host/src/names.rs) run on threads of their own, one at a time for each name, and their results are kept. A dial waits 250 ms for a new result, and then takes the last. A name's first lookup gets 7 s, outside the limit on connecting, and an error says when the name is at fault. A name's addresses are tried 250 ms apart. The ledger's connections go the same way.

**Test.** `lookups_that_hang_take_one_thread_of_their_own_and_stop_no_dial`, `an_address_that_is_silent_or_refuses_hides_no_other`. `scripts/repros net-2` runs the script that first showed it.

**Cost.** A result is used for a second before it is asked for again. While no name server answers, a name keeps its last address. Up to 256 more threads.
