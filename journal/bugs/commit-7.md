# commit-7: a 412 said that a file was saved, of which the nodes had no mark

Found by an independent test of the commit of an upload.

**How it showed.** A gateway died just after its put was committed. The retry got 412, and a read gave the file. The ledger was then restored, nothing noticed, and the file got 404.

**Cause.** Refusals, reads and listings checked the ledger against the nodes, but didn't have the nodes store the edits that they told of.

**Fix.** A refused put has the nodes store the ledger's edits first, like any other edit. Each question says which part of the catalog it shows. If that has an edit which the nodes lack, the coordinator holds the answer back, and the gateway stores the edit before it answers. A read still succeeds if too many nodes are down or full for that.

**Test.** `a_put_is_not_refused_for_an_object_that_only_the_ledger_has`, `nor_is_such_an_object_read`, `nor_listed`, `nor_is_its_bucket_found`.

**Cost.** One more query, without the lock, for each S3 read and listing. One that meets an edit under way in what it shows is asked twice, and waits for two synced rounds. A new field in `Vouched`.
