# ledger-4: `ls` of a large holder never finished, and took every connection

**How it showed.** On PostgreSQL later pages got 503. Sixteen clients that asked for one used up the server's connections, and others' reads failed.

**Cause.** The page was planned as a merge join, which walked `blobs` from its start. The server went on with reads that their callers had given up.
And listings shared the connections of lookups.

**Fix.** A page looks each size up by its key. The server ends a read within 100 ms of its connection's closing, or else after 3 s.
Listings may take three of a coordinator's ten connections, and bulk reads three, so four are always left for lookups.

**Tests.** `a_late_page_of_a_large_holder_reads_only_its_own_rows`, `listings_that_are_stuck_hold_no_lookup_up_and_end_with_their_callers`.

**Cost.** Up to two more connections for each coordinator. It makes three listings at a time, where it made eight.

**An independent check** read the listings for other ways to take the lookups' connections, and found none.
