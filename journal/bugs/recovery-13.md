# recovery-13: an edit that arrived over an hour late was applied again

**How it showed.** With the hour faked, an old S3 DELETE that had waited in a frozen coordinator's socket removed its key's new master.

**Cause.** The ledger forgets an idempotency key after an hour, and took an unknown key for a new one.

**Fix.** A caller asks a coordinator for each key, and the key begins with the ledger's time. An answer is kept until its key is an hour old at least,
and an unknown key that is older is refused with 503. No machine's own clock comes into it.

The caller could have used the time that it last heard, and saved the call. But a gateway that wakes from a pause would then have its first new edits
refused, and the command line hears no time at all.

**Test.** `a_copy_that_comes_after_its_key_is_forgotten_is_refused`, on both databases.

**Cost.** One more call to a coordinator for each edit, which is answered from memory. A key has 80 random bits, and not 128.

**An independent check** tried keys from before a failover, a restore and a rebuild, and edits while the ledger is away. It found that `ledger rebuild`,
which forgets all keys and sets the clock back, let a gateway that had been paused repeat an edit. A key now ends with 16 bits that change at each
rebuild, and an unknown key with others is refused (`a_copy_that_comes_after_a_rebuild_is_refused`).
