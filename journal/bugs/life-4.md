# life-4: when the fleet reaches 80%, uploads in parts that have begun are cut off (open)

**Found by** an independent test of a blob's life.

**It takes.** Plain use, in a fleet that fills.

**Trigger.** Send the first part of a native upload and of an S3 one. Let other uploads fill the fleet past 80%. Send the last part of each.

**Seen.** Both last parts, of 100 KB, get 503 with the cause `full`, at every retry. A single request that was half sent at the same time gets 201. `put` sends every file of over 24 MB in parts, and the AWS CLI every file of over 8 MB, so none of the archive's masters is covered. Their saved parts keep their space until they expire, and can't be finished while the fleet is full.

**Cause.** crates/client/src/upload.rs, `begin_upload`, calls `confirm_room` for every request. crates/client/src/parts.rs, `upload_part`, calls it for each part, whether or not the upload has parts already.

**The same mistake.** By reading, `begin_upload` also takes each part for a new transfer at `memory.saving.admit()`.

**Why it is open.** No fix has been tried yet. Suggested, from reading: check the room only for an upload that has no part yet. `upload_part` already has the first part, from `PeekMultipart`. Keep a higher mark for the others, so that an old upload can't go on without end.

**Test.** `scripts/repros life-4` runs [its script](../../repros/life/an-upload-in-parts-that-has-begun-is-refused-once-the-fleet-is-full.py), which is expected to show the bug.
