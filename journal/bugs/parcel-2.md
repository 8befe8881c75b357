# parcel-2: the page takes a removed version for the `null` one

**Found by** an independent test of the fix of [courier-5](courier-5.md), which brought it. **Fixed.**

**How it shows.** A key has a noncurrent `null` version, and a later version of the same bytes has been removed by its ID. **Earlier versions** offers **Download** beside the removed version's date and author, and none for the one that is kept.

**Promise.** The page lists a file's [earlier versions](../../docs/editors.md).

**Cause.** `earlier` in `crates/gateway/files/versions.js` takes the newest hidden version of that blob which S3 doesn't list. S3 lists no removed version either.

**Fix.** Of the hidden versions of that blob, it takes the one whose date is nearest to the `null` version's.

**Cost.** None.

**Test.** [The script](../../tests/regression/versions/the-page-takes-a-removed-version-for-the-null-one.py).
