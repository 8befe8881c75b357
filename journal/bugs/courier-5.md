# courier-5: the page lists a noncurrent `null` version twice

**Found by** an independent test of the clients. **Open.**

**How it shows.** A file is saved, its bucket gets versioning, and it is overwritten. **Earlier versions** has two rows for the one earlier version, and only one has **Download**.

**The promise.** [editors.md](../../docs/editors.md): the page shows a file's earlier versions. Nothing is lost.

**Cause.** `earlier` in `crates/gateway/files/versions.js` merges two listings by version ID. S3's calls that version `null`, and that of hidden versions gives its own ID.

**Test.** [The script](../../tests/regression/versions/the-page-lists-a-null-version-twice.py).
