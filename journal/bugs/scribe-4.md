# scribe-4: in Firefox the page saves a mix of a file's old and new bytes

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A file of several parts is rewritten while the page uploads it in Firefox. The page counts it as saved, and the object has the old beginning and the new end. A file that is still being copied is saved as far as it went when it was added. Chromium refuses both.

By hand, a small file that shrinks before its turn is tried again and again with "no gateway has answered". One that grows gets "the body doesn't match its checksum".

**The promise.** [editors.md](../../docs/editors.md): a file counts as saved once it is certified, and the page is tested in Firefox. Promise 1: a partial upload never makes a blob.

**Cause.** `crates/gateway/files/upload.js` leaves it to the browser to refuse a file that has changed ([page-9](page-9.md)). Firefox reads each slice as it is at that moment, so every part matches its own checksum. Nothing reads the file again before the completion, as `put` does.

**Fix.** Before it completes an upload, the page reads the whole file again as a stream, and compares its length and each part's checksum. A short read counts as a change too.

**Cost.** Outside Chromium each file is read and hashed twice.

**Test.** [The script](../../tests/regression/commands/in-firefox-the-page-saves-a-mix-of-a-files-old-and-new-bytes.py).
