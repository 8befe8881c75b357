# r2-again-2: an older upload completes over a file that `put` found saved

**Found by** an independent test of the order of edits, on f0fe6601. a807bacb has it too.

**How it shows.** A key has the master, and an upload of a draft to it begins. `put --to` of the master then exits with 0, having skipped the file or changed only its date. Or an `add` token puts it again, and gets 200. The draft's completion replaces it. After the same put by S3, with a `write` token, the completion gets 400. It is [moving-3](moving-3.md) by another route.

**The promise.** docs/s3.md: "A completion gets 400 if its key has other bytes from an upload that began later".

**Cause.** `ConfirmObject::decide` (`coordinator/src/notices.rs`), `name_existing` (`gateway/src/object_uploads.rs`) and `object_to_keep` (`coordinator/src/edits.rs`) keep the object's old `began_in`. That is all that `check_not_superseded` looks at. Their notes stop only a completion that was already on its way.

**Fix.** All three raise it, as in [r2-again-1](r2-again-1.md), which also says what holds after a rebuild. For a skipped file it holds once the cluster has version 12.

**Test.** `test_no_older_upload_completes_over_a_file_that_it_found_saved` and `test_no_older_upload_completes_over_a_put_that_found_its_bytes_there`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [an-older-upload-completes-over-a-file-that-put-found-saved.py](../../tests/regression/retries/an-older-upload-completes-over-a-file-that-put-found-saved.py).

**Cost.** A skipped file has its object's row written again.
