# courier-5: the page lists a noncurrent `null` version twice

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A file is saved, its bucket gets versioning, and it is overwritten. **Earlier versions** has two rows for the one earlier version, and only one has **Download**.

**The promise.** [editors.md](../../docs/editors.md): the page shows a file's earlier versions. Nothing is lost.

**Cause.** `earlier` in `crates/gateway/files/versions.js` merges two listings by version ID. S3's calls that version `null`, and that of hidden versions gives its own ID.

**Fix.** The page asks which blob the `null` version is, and takes the newest hidden version of that blob which S3 doesn't list for it. A lost `null` version doesn't answer, and still has two rows.

**Cost.** One more request for a key that has such a version.

**Test.** [The script](../../tests/regression/versions/the-page-lists-a-null-version-twice.py).
