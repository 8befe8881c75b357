# recovery-9: a rebuild kept failed uploads' stripes for good

**Seen.** With 20 sound nodes and no blob harmed, the margin stayed at −150, `maintenance` was refused, and the space never came back.

**Cause.** Stripes in no blob had no owner, so nothing could drop them. And the rebuilt ledger has no lease for a block in which it found nothing, so garbage there, on an old disk that came back, was never collected.

**Fix.** They belong to multipart uploads that nobody can name, and expire like any other. Weak ones are [repaired](check-7.md) first. A node whose live set is whole takes a block
for closed if it has no lease and a later one has closed, since blocks are leased in order.

**Test.** `stripes_that_no_blob_needs_are_kept_for_as_long_as_an_unfinished_uploads`, `a_block_that_a_recovered_ledger_has_skipped_is_closed_once_the_set_is_whole`. The simulator now compares
the ledger with the blobs after a restore too, and brings back disks from before a rebuild.

**Cost.** What is left of a blob that the rebuild gave up, and named, goes after a week. A ledger that an earlier version rebuilt keeps its ownerless stripes until it is rebuilt again.

**An independent check** looked for a spare that a blob needs. Spares are chosen after the last blob, from stripes that aren't live, and shared ones have no owner, so it found none.
By reading, the test of skipped blocks fails without its fix.
