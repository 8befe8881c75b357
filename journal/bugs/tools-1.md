# tools-1: of two overlapping syncs the slower left the old file under the newer one's date

**Found by** an independent test of the clients and connectors.

**How it showed.** `aws s3 sync` was sending a file slowly. A new version of the same size was saved, and a second run sent that and ended first. The first run completed, and every later one skipped the file.

**Cause.** A key's dates never go back, and `sync` goes by size and date alone. To date the old bytes by their own beginning is [outside-4](outside-4.md), and to confirm them and keep the other value is to confirm what is not saved.

**The first fix.** The completion got 400 `InvalidRequest`, which no client retries, if the key has other bytes from a put or an upload that began later. The upload stays until it is aborted or expires.

- "Later" is by commit numbers, which no clock affects. An upload has that of its beginning. A put has the one after the ledger's last before its body was read, or none if it may have waited in a paused gateway.
- A copy, or an upload with a copied part, has none. Its bytes may be of any age, and tools copy a key onto itself to change its metadata, which must not fail a master that is on its way. The same bytes keep the number that they had.
- A repeated completion is known by its upload before any of this, so it keeps its answer.

To refuse every upload that has overlapped another write would fail the later one too, and all that a change of metadata has crossed.

A versioned bucket refuses it too, on purpose. The older bytes would become the current version there, which is all that a sync sees. To store them as an earlier version would need versions that are not in the order of their commits.

That left single puts. The same 400 was [built for those](../patches/tools-1.patch), on 68ee83c2. It kept the master. But of 200 puts to one key by eight threads of boto3, 61 then failed, and none did without it (one run each).

**Fix.** Now [the upload that began last wins, and both get 200](../overlapping-uploads.md). The 400 stays only where the older can't go before the later.

**Test.** `the_upload_that_began_last_wins`, `OverlappingUploads` in tests/s3/test_order.py, and `scripts/repros tools-1`. The drill's judge allows the refusal only while the name has other bytes, and a put may have begun later.

**Cost.** Up to 9 bytes for each object. A put asks for the ledger's commit number beside its first question, in a transaction, since one coordinator lags another by up to 0.2 s.
A completion that has to read its parts back learns of the refusal only after that. If the key has a later value, its answer therefore begins after 22 s and not 2. A refusal that comes later still is an answer that ends short.
