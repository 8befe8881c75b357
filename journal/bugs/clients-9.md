# clients-9: a `DeleteBucket` that was refused had aborted uploads

**Found by** an independent test of the clients.

**How it showed.** An object landed while a bucket with 4,200 unfinished uploads was being deleted. The answer was 409, and uploads were gone.

**Cause.** Each try hid 1,024 uploads, and only the last deleted the bucket.

**Fix.** The first transaction deletes the bucket, and later ones hide the rest. If those are cut short, the uploads expire, or are hidden before a bucket of that name is made again.

**Test.** `a_buckets_uploads_are_abandoned_a_page_at_a_time`.

**Cost.** A query for each new bucket.
