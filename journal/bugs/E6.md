# E6: one lost stripe stops the scrub's dates for its volume

**Breaks no promise.** What is promised is that `last_checked` is true, and advances only for what was found whole. A date that stays old, or empty, is still true. It takes a loss beyond f, which `status` names.
docs/operating.md said so at 6b9345b, and gives the way round: `fsck` of a bucket or of IDs still dates the other blobs.
