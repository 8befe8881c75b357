# scribe-6: the page lists the current version as an earlier one

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A delete marker is removed by its ID, which uncovers a version. **Earlier versions** lists that very version until its grace is over, with **Bring back**.

**The promise.** The page lists a file's [earlier versions](../../docs/editors.md).

**Cause.** A version that has been covered stays among the hidden ones when it is uncovered. `earlier` in `crates/gateway/files/versions.js` adds all of those, also the one that is its own `current`.

**Fix.** The page passes over a hidden version that is the current one.

**Cost.** None.

**Test.** [The script](../../tests/regression/versions/the-page-lists-the-current-version-as-an-earlier-one.py).
