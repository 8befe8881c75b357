# r2-again-5: an overtaken `put --to` of known bytes overwrites the later upload

**Found by** an independent test of the order of edits, on f0fe6601. a807bacb has it too.

**How it shows.** `put --to` of a draft of 25 MB is held up at its last request, and a master is uploaded meanwhile. If the cluster already has the draft's bytes, under another key or under this one with another date, the command tries again, replaces the master, and exits with 0. With new bytes it exits with 1. It is [moving-10](moving-10.md) by another route.

**The promise.** docs/s3.md: "A completion gets 400 if its key has other bytes from an upload that began later, and `shardtide put --to` of a file over 24 MB fails likewise".

**Cause.** `Upload::save_given` (`shardtide/src/transfer/upload.rs`) calls `refer_to` with no `began`, so the retry after the 503 is a new write. The loop of lookups in `transfer/destination.rs` begins anew when it has been overtaken, also if the key has other bytes by then.

**Fix.** For a file over 24 MB the command takes `began` before its first lookup, and sends it on every route. An upload that sends no parts commits nothing, so the gateway takes another that began at the same commit for later. Smaller files are single puts, of which the last to end wins.

**Test.** `test_one_of_known_bytes_that_is_overtaken_fails_too`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [an-overtaken-put-to-of-known-bytes-overwrites-the-later-upload.py](../../tests/regression/retries/an-overtaken-put-to-of-known-bytes-overwrites-the-later-upload.py).

**Cost.** One more request for a file over 24 MB that is not sent.
