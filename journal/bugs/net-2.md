# net-2: with the first of two name servers dead, no process can open any connection (open)

**Found by** an independent test of the network.

**It takes.** One ordinary fault, of a redundant server, and then any restart or failover.

**Trigger.** resolv.conf has two servers and default options. The first stops answering, so each lookup succeeds after 5 s. `psql` reaches the ledger by the same URL in 5.0 s. A node is restarted, and then PostgreSQL.

**Seen.** The node never joins again ("waiting to join: c2:7410: no sign of life for 3s"), and counts as dead. After PostgreSQL's restart of one second, no coordinator ever reconnects, and every upload gets 503, "it gave no answer in time". No message mentions names. With two nodes restarted, `status` also called 13 healthy nodes sick, since their new watchers could not dial them: "650 shards too many have failed".

**Cause.** The lookup counts towards time limits that are shorter than the resolver's first retry, and its result is thrown away. crates/wire/src/link.rs, `Link::dial`: 3 s, on every link but repair's. crates/ledger/src/database.rs, `CONNECT_WITHIN`: 3 s, in `connect` and `promotion_of`. crates/ledger/src/reader.rs, `READ_WITHIN`: 3 s.

**The same mistake.** `tcp::dial` tries a name's addresses one by one inside the same 3 s, so a first address that is silent hides the others.

**Why it is open.** No fix has been tried yet. Suggested, from reading: let a lookup finish outside the time limit, keep its result for the next try, and say so when resolving is what failed.

**Test.** `scripts/repros net-2` runs [its script](../../repros/net/one-dead-name-server-of-two-stops-every-new-connection.py), which is expected to show the bug.
