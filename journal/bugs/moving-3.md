# moving-3: an older upload completed over a confirmed `put --to`

**Found by** an independent test of `put --to`, `get -r` and `mirror`.

**How it showed.** The completion got 200 if the later file had over 24 MB, or if the cluster had its bytes under another name.

**Cause.** Such an object was not told when its upload began, and so passed for the oldest.

**Fix.** It has the beginning of its command's upload, or else that of its first part or of its request. A change of date, or a file that is skipped, is still no upload: a nightly run must not fail a master that is on its way.

**Test.** `test_an_older_upload_does_not_complete_over_it`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros moving-3`.

**Cost.** One more request for a file that is sent in parts.
