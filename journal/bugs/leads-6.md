# leads-6: `status` names no lost blob if an older unfinished upload is lost too (open)

**Found by** an independent test of earlier tests' leads.

**Trigger.** An unfinished multipart upload, then three blobs. Three nodes of ten come back empty.

**Seen.** `lost_blobs` is empty. The warning has five stripes "of an unfinished upload and 3 more", with no sign that the list is cut. All three blobs get 503.

**Cause.** node/src/local_state.rs reports a node's first 8 lost stripes, and coordinator/src/status.rs, `name_lost_stripes`, looks at 16.

**The same mistake.** One lost blob of 8 stripes, which is 192 MB, hides all later ones, and `status` seems to say that just one is lost.

**Why it is open.** No fix has been tried yet. Suggested, from reading: report the count too, and say "and N more stripes; `fsck` or `ls` lists the blobs". Prefer blobs to uploads.

**Test.** `scripts/repros leads-6` runs [its script](../../repros/leads/status-names-no-lost-blob-behind-an-unfinished-upload.py), which is expected to show the bug.
