# r2-again-1: an older upload completes over a put that was excused

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** A key has the master, and an upload of a draft to it begins. A second machine with the same token, whose clock is two minutes slow, puts the master again and gets 200. The draft's completion then gets 200 too, and replaces it.

**The promise.** docs/s3.md: "A completion gets 400 if its key has other bytes from an upload that began later".

**Cause.** `CommitBlob::answer_late` (`coordinator/src/edits.rs`) answers with the object that is there, and leaves its `began_in` as it was. `late_tries::written` doesn't count that among what the put would have given the key.

**Fix.** The ledger raises the object's `began_in` to that of the put that it confirms. The record of edits doesn't have that, so a rebuild may forget it. A rebuild ends every upload through S3, but `put --to` sends its parts again. So one that began before a rebuild now replaces no other bytes: it fails as if superseded, and can be run again. [across_a_rebuild.py](../../crates/shardtide/tests/s3/across_a_rebuild.py) shows that.

**Test.** `test_no_older_upload_completes_over_a_put_that_found_its_bytes_there`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [an-older-upload-completes-over-a-put-that-was-excused.py](../../tests/regression/retries/an-older-upload-completes-over-a-put-that-was-excused.py).

**Cost.** Such a put writes the object's row again. If it really was a late try, an upload that began just before it gets 400, as in 0.2.0.
