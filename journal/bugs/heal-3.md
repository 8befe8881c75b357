# heal-3: a node that restarts with a new secret turns good uploads into 400 (open)

**Found by** an independent test of the core.

**Trigger.** A node gets a new secret (`secret node`, without `--renew`), and joins with it between its acknowledgement of a stripe and the stripe's certifying. The script holds the gateway's link to the coordinator for 1.4 s. With no stall, 24 such restarts under load did not hit it.

**Seen.** 6 to 8 of 8 uploads get `400 Bad Request`, "only 834 shards acknowledged". The next upload gets 201.

**Cause.** The gateway stops at the first n − f acknowledgements, and checks them by its own view. coordinator/src/uploads.rs, `discard_forgeries`, checks them by the node's present serial, and drops the old secret's. `certify` turns `NoQuorum::TooFew` into `RpcError::Invalid`, which client/src/lib.rs makes `Error::Invalid`.

**The same mistake.** `Certify` for earlier stripes and parts, and `CommitBlob` (coordinator/src/edits.rs), natively and over S3.

**Why it is open.** No fix has been tried yet. Suggested, from reading: make `TooFew` a `RetryReason`, on which the gateway refreshes its view and asks again.

**Test.** `scripts/repros heal-3` runs [its script](../../repros/heal/a-nodes-new-secret-turns-good-uploads-into-400.py), which is expected to show the bug.
