# front-9: one lost answer stalls an upload of the editors' page

**Found by** an independent test of the page.

**How it shows.** A file of up to 32 MiB is saved, and its connection closes before the answer. The page then says "0 of 1 file saved" and "Trying again", and keeps sending the file. It was still doing so after 90 s. It takes no proxy, and no other editor.
By reading, that lasts until the call's note expires, which is an hour, and four such files stop the rest of a folder.

**Promise.** [editors.md](../../docs/editors.md#when-an-upload-is-interrupted): the page bears with an interruption, and "a file counts as saved once it is certified".

**Cause.** Chromium sends a request again by itself if a reused connection closes with no answer. Every put of the page has a condition, so that copy of `attempt=1` gets `Verdict::Dispute`, as a proxy's does in [order-6](order-6.md). All later tries with that ID get 503, and `s3` (`gateway/files/s3.js`) neither gives up nor takes another.

**Fix.** The page numbers its tries from 2. Only a second request with the number 1 is disputed, since it may be a forked process's, and the page's IDs are never drawn twice. Chromium's copy still gets 503, and the page's next try gets the first answer. That covers its deletions and restorations too, which asking `isThere` would not.

**Test.** `editors_page::routes::one_lost_answer_stops_no_upload`, and [the script](../../tests/regression/retries/one-lost-answer-stalls-the-editors-page.py).
