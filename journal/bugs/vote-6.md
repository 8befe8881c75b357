# vote-6: a coordinator refused a self-signed ledger that it used to take

**Found by** an independent test of the fix of [specs-3](specs-3.md), which caused it.

**How it showed.** With `sslmode=require` and the server's own certificate as `sslrootcert`, an upgraded coordinator never started.

**Cause.** That fix had `require` check a named authority, as libpq does. But rustls takes no authority's certificate as a server's.

**Fix.** That part is undone. A password that would leave the machine still makes it `verify-full`.

**Test.** The last two cases of `the_machines_authorities_count_only_if_no_other_is_named`.

**Cost.** Where no password leaves the machine, `require` verifies nothing, as in 0.2.0.
