# full-delete: batches of deletes got 503 on full disks

**Found by** the [check of the promises](../promise-checks.md). Promise 17 says that deletes go on.

**Seen.** Something else filled every disk to its last byte. `DeleteObjects` with 1,000 keys then got 503: "too few nodes can store the high-water mark".

**Cause.** A deletion is confirmed only once nodes have its row in the record of edits, and that kept just 64 KB to 1 MB ahead. The most was thought to hold 8,000 deletions. But each frame is written twice, and a node gets most rows twice.

**Fix.** A node also keeps a `spare` file, which shrinks when the record meets a full disk. It is as large as the record, or a thousandth of the slivers if that is more, and at most 256 MB. It is made once the cluster's version is 12.

More room in the record's own files was weighed. That can't be taken by another program, but its blocks have to be written, and read again after each switch.

**Tests.** `a_disk_that_has_filled_stores_as_much_again_as_its_record_has`, and `scripts/repros full-delete`.

**Cost.** Up to 256 MB on each holder of volume 0.

**Left.** No amount is always enough, since a deletion frees nothing until its grace is over. Beyond it deletions take effect and get 503. A program that takes each block as it is freed uses it up sooner, as in [D10](D10.md).
Its test, which is expected to fail, is `a_disk_that_has_filled_stores_the_rows_of_any_number_of_deletions`.
