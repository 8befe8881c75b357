# gate-8: a name lost its address in an outage of the name servers, if `dns` wasn't the resolver's last source

**Found by** an independent test of the gateway's fixes.

**Seen.** With `hosts: dns files`, no name server and a restart of PostgreSQL, every upload got 503.

**Cause.** [net-1](net-1.md)'s fix dropped the address of a name that was denied. glibc reports its last source's result, so an outage is a denial there.

**Fix.** A name keeps its last address until a lookup gives another.

**Test.** `lookups_that_hang_take_one_thread_of_their_own_and_stop_no_dial`. `scripts/repros gate-8` runs the script that first showed it.

**Cost.** To take a name out of DNS doesn't keep running processes from its address.
