# leads-6: `status` named no lost blob if an older unfinished upload was lost too

**Found by** an independent test of earlier tests' leads.

**How it showed.** An unfinished multipart upload, then three blobs. Three nodes of ten come back empty. `lost_blobs` is empty. The warning has five stripes "of an unfinished upload and 3 more", with no sign that the list is cut. All three blobs get 503.

**Cause,** as the code then was. node/src/local_state.rs reports a node's first 8 lost stripes, and coordinator/src/status.rs, `name_lost_stripes`, looks at 16.

**The same mistake.** One lost blob of 8 stripes, which is 192 MB, hides all later ones, and `status` seems to say that just one is lost.

**Fix.** A heartbeat has the count of lost stripes, and names one for each extent. If there are more, `status` asks the node that has most for up to 1,024 extents, names blobs first, and gives the count.

**Test.** `unfinished_uploads_hide_no_lost_blob`, and `scripts/repros leads-6`.

**Cost.** A field in `Vitals`, and the call `ListLost`.
