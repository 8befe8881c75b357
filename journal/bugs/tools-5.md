# tools-5: a lost object's false size had rclone overwrite the last good copy

**Found by** an independent test of the clients and connectors.

**How it showed.** A nightly `rclone copy` kept a mirror with a reader's token. A master was lost in the cluster. The next run saw another size, emptied the mirror's file, and failed to download it. That came of [A8b](A8b.md)'s fix.

**Cause.** A reader can't overwrite the object, but does overwrite its own copy of what is shown as different. With the true size rclone would still do so, since it can't read the object's metadata.

**Fix.** No entry is safe for every tool. So the page is refused to readers too, unless they [ask for a rescue](order-5.md). The refusal and the documents say to use that with an empty folder.

**Test.** `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object`. `scripts/repros tools-5` runs the script that first showed it.

**Cost.** Other readers can't list that page, as writers can't. The script now [waits by such a request](../patches/tools.patch).
