# scribe-5: an empty file that is filled stalls the page's uploads

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A folder is dropped on the page in Chromium while some of its files are still empty, and they are filled before their turn. Each is tried for ever, with "no gateway has answered". Four of them take every slot, so no other file is saved.

**The promise.** [editors.md](../../docs/editors.md): dropped files are saved, and the page keeps trying only while a gateway or the network is away.

**Cause.** `withRetries` in `crates/gateway/files/s3.js` tells a changed file from a failed network by reading its first byte. A slice of an empty file reads nothing, and so never fails. In Firefox that read doesn't fail for a file that has shrunk either ([scribe-4](scribe-4.md)).

**Fix.** The page reads a body's last byte, and counts a short read as a change. No browser's read fails for a file that was empty. So such a file counts as changed once several tries in a row have had no answer while the gateway gave one to another request.

**Cost.** None.

**Test.** [The script](../../tests/regression/commands/an-empty-file-that-is-filled-stalls-the-pages-uploads.py).
