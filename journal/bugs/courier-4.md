# courier-4: `put -r` says "not tried" of files that it has overwritten

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A proxy answers 503 for three files of ten, and is slow with its answers for the rest. `put -r --to` exits with 75, and says of those seven "not tried, since the files before it failed". Each has replaced its key's master.

**The promise.** Promise 2: the commands report the truth. The exit code is right.

**Cause.** `unless_in_an_outage` in `crates/shardtide/src/transfer/batch.rs` drops work that has begun, and gives it the same words as work that hasn't.

**Fix.** Work that has begun is reported as stopped, and as perhaps saved.

**Cost.** None.

**Test.** [The script](../../tests/regression/commands/put-r-says-not-tried-of-files-that-it-has-overwritten.py).
