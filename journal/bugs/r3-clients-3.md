# r3-clients-3: `mirror s3:// --delete` left the second site without a master that had moved to another bucket

**Fixed. Found by** an independent test.

**How it showed.** A master moved during a run, to a bucket that had had its turn. The run deleted the old name, never copied the new, and said "in step".

**Cause.** Each bucket ran alone and once, and a name in any other counted as safe.

**Fix.** With `s3://` an old name waits for a new one in any bucket. A run passes over all the buckets again, by their events, until none is new and no key waits. Waiting for a round with no event at all would never end in a busy archive. It costs a dozen more requests for each bucket, and a follower deletes the old name up to 10 s later.

**Tests.** `test_a_file_that_moves_to_a_bucket_that_has_had_its_turn_is_copied` and `test_two_buckets_swap_files`.
