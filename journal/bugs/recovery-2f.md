# recovery-2f: a new mark vouched for an old memo

**Seen.** While a planted bug was being hunted, in seed 10 of `lost-ledgers` on e345fdc with `unvouched-denial`. A rebuild went on without 4 shards, where f was 3. The planted bug had only changed the seed's history.

A node's disk had refused writes through two changes, in which it was replaced. So its [memo](recovery-2.md) still named itself. Its disk recovered just after the ledger was lost, and it then stored a mark of the latest epoch.
Its successor wasn't listed. With enough such nodes an old list could lack 2f shards or more, and `--abandon-fragments` would then give up certified blobs.

**Cause.** A node counted as having heard of the last finished change if its memo or its mark was of that epoch. But a restored ledger gives a mark and no memo, and so does a rebuild.
[recovery-2e](recovery-2e.md) asks the backup, which helps only if there is one of that epoch.

**Fix.** A memo is believed by its own epoch. The mark counts only for a node that has none, as before this release, or until the first change after the first committee has finished.

**Tests.** `nor_do_they_for_having_a_mark_of_that_epoch`, `nor_with_a_memo_from_before_the_first_committee`. With the fix that seed's rebuild is refused.

**Cost.** A node that could write no memo from a change's switch until after its finish counts as missing from a rebuild, as one that was switched off does. If such nodes have over f shards, a full list is refused.
That changes nothing, and `--abandon-volumes` then reads their slivers like any others.

**An independent check** saw the first test fail without the fix. It found that a mark still vouched for a memo from before the first committee, however many changes had finished since. That is mended, and the second test failed before.
[recovery-2e](recovery-2e.md)'s test would then have passed without its own fix, so its change is now left unfinished, and it fails without that fix again.

By reading, a short change or one with no moves refuses no full list. A node begins its memo on the response that tells it of the switch, before it reports, so over f shards' writes would have to outlast the whole change and the next memo.
A coordinator that is still checking the ledger gives no memos, which widens that for as long. A full disk fails to write one only if it has outgrown its block. Nodes that were off had old marks too.
Such a refusal doesn't name the nodes, and `--abandon-volumes` also leaves weak stripes to the nodes, and gives up a stripe that can't be copied to a new number. It says so if it does.

The simulator's `leave_out` had to follow, or it would count a node as sound that the rebuild rightly doesn't. It now counts a node with no memo as missing too, which the rebuild may not, and so may leave out one node fewer.
`most_only_on` was wrong: the promise is about shards, and a listed successor that is ready has its shard, whatever file it has lost since. The excuse needs both a fault and memos that name only listed nodes, and one more node is then left out.
