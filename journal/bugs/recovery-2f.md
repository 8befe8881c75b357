# recovery-2f: a new mark vouched for an old memo

**Seen.** While a planted bug was being hunted, in seed 10 of `lost-ledgers` on e345fdc with `unvouched-denial`. A rebuild went on without 4 shards, where f was 3. The planted bug had only changed the seed's history.

A node's disk had refused writes through two changes, in which it was replaced. So its [memo](recovery-2.md) still named itself. Its disk recovered just after the ledger was lost, and it then stored a mark of the latest epoch.
Its successor wasn't listed. With enough such nodes an old list could lack 2f shards or more, and `--abandon-fragments` would then give up certified blobs.

**Cause.** A node counted as having heard of the last finished change if its memo or its mark was of that epoch. But a restored ledger gives a mark and no memo, and so does a rebuild.
[recovery-2e](recovery-2e.md) asks the backup, which helps only if there is one of that epoch.

**Fix.** A memo is believed by its own epoch. The mark counts only for a node that has none of any committee, as before this release.

**Test.** `nor_do_they_for_having_a_mark_of_that_epoch`. With the fix that seed's rebuild is refused.

**Cost.** A node that could write no memo from a change's switch until after its finish counts as missing from a rebuild, as one that was switched off does. If such nodes have over f shards, a full list is refused.
That changes nothing, and `--abandon-volumes` then gives up nothing that they have.
