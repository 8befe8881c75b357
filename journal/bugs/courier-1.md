# courier-1: a held-up delete removes a file that the page has called saved

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A delete waits in a paused gateway, and its client gives up. Ten seconds later an editor adds that file on another gateway's page, which counts it as saved and "already there". The gateway wakes, and the key gets 404. With `put --to` in the page's place, the file stays.

**The promise.** Promise 20, and [s3.md](../../docs/s3.md#requests-that-are-held-up): a delayed write gets 503 "if somebody has been told that its file is saved".

**Cause.** `isThere` in `crates/gateway/files/upload.js` goes by a `HEAD`, which leaves no note in the ledger. `put --to` sends `POST …/object/confirm` for that reason. The page's answer after a 412 takes the same path.

**Fix.** The page makes that call too, and looks again if the key has changed meanwhile.

**Cost.** One more request, and one commit, for each file that is already there.

**Test.** [The script](../../tests/regression/retries/a-held-up-delete-removes-a-file-that-the-page-has-called-saved.py).
