# clients-10: `stat` shows 100 of a blob's names as if they were all (open)

**Found by** an independent test of the clients.

**It takes.** Plain use: a leader or a logo that is in over 100 folders.

**Trigger.** Put the same bytes under 150 keys. `stat` prints 100 names, and no word of more.

**Cause.** crates/ledger/src/holds.rs, `references`, stops at `SHOWN`, and crates/shardtide/src/holds.rs, `describe`, doesn't say so.

**The same mistake.** Holds, and what `rm` and `restore` print.

**Why it is open.** No fix has been tried yet. Suggested, from reading: add "and perhaps more" at 100, or a count.

**Test.** `scripts/repros clients-10` runs [its script](../../repros/clients/stat-shows-100-names-as-if-they-were-all.py), which is expected to show the bug.
