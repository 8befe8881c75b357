# courier-6: the page gives a resumed file the date of an earlier cut

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** An upload on the editors' page is stopped after its first part. The end of the file is edited, and it is added again. The right bytes are saved, with the `x-amz-meta-mtime` of the file before the edit, and `get` gives its download that date.

**The promise.** [moving.md](../../docs/moving.md#moving-out): each file appears "with its date". [editors.md](../../docs/editors.md#when-an-upload-is-interrupted): "a file that has changed is sent anew".

**Cause.** `#resumeOrBegin` in `crates/gateway/files/upload.js` goes on with any upload of the key whose saved parts match. Its attributes were fixed when it began.

**Fix.** `ListParts` gives the upload's `x-amz-meta-mtime`, and the page resumes no upload of another date.

**Cost.** A file whose date alone has changed is sent anew.

**Test.** [The script](../../tests/regression/commands/the-page-gives-a-resumed-file-the-date-of-an-earlier-cut.py).
