# again-5: an overtaken `put --to` of known bytes overwrites the later upload (open)

**Found by** an independent test of the order of edits, on f0fe6601. a807bacb has it too.

**How it shows.** `put --to` of a draft of 25 MB is held up at its last request, and a master is uploaded meanwhile. If the cluster already has the draft's bytes, under another key or under this one with another date, the command tries again, replaces the master, and exits with 0. With new bytes it exits with 1. It is [moving-10](moving-10.md) by another route.

**The promise.** docs/s3.md: "A completion gets 400 if its key has other bytes from an upload that began later, and `shardtide put --to` of a file over 24 MB fails likewise".

**Cause.** `Upload::save_given` (`shardtide/src/transfer/upload.rs`) calls `refer_to` with no `began`, so the retry after the 503 is a new write. The loop of lookups in `transfer/destination.rs` begins anew when it has been overtaken, also if the key has other bytes by then.

**Suggested fix.** Take `began` once, before the file's first lookup, and send it on every route.

**Test.** [an-overtaken-put-to-of-known-bytes-overwrites-the-later-upload.py](../../tests/regression/retries/an-overtaken-put-to-of-known-bytes-overwrites-the-later-upload.py).
