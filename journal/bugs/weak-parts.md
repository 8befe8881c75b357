# weak-parts: beyond f, a list of parts denied some that the cluster had

**Found by** `only_a_command_to_trust_the_ledger_lets_uploads_work_again`, which failed now and then on a slow disk.

**How it showed.** Five nodes of ten were coming back. `GET /v1/uploads/{id}` listed one of three parts that had been saved, and a moment later the upload was completed from all three.

**Cause.** Since [core-2](core-2.md), while the margin was negative the list left out parts that could be read but were on under n − f shards, so that `put` would send them again. That can't be told from a loss.

**Fix.** The list gets 503, as the completion does. It has the header on which `put` sends every part again.

**Test.** `beyond_f_no_upload_is_confirmed_on_a_copy_that_is_not_safe`, which used to assert the short list.

**Cost.** `put` then sends all of a file's parts again, and not only the weak ones.
