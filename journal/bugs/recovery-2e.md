# recovery-2e: an old memo stood for a shard whose successor the backup named

**Seen.** Seed 9901761 of e345fdc: a rebuild went on without three nodes that each had a sliver of one stripe, where f was 2. No blob was given up.

A node's disk had refused writes since epoch 1, so it lacked nearly everything, and its [memo](recovery-2.md) still named itself. The switch to epoch 5 gave its shard to a newcomer, which had rebuilt
four slivers when the ledger went back. No upload had been confirmed since, so no node had the [successors](recovery-2b.md). The newcomer wasn't listed.

**Two things were wrong,** and to mend either lets that seed pass.

1. **The rebuild didn't ask the backup,** which named the newcomer. That can matter more than it did here. A node that was replaced while it was off counts as having heard of the change once it has a mark of that epoch.
   A restored ledger gives it such a mark, and no memo. So an old list could pass with such nodes, and `--abandon-fragments` would then give up what was certified since they went.
2. **The simulator asked for what no rebuild can know** without such a backup. A successor can rebuild a sliver before any other node has heard of it. The stripe was certified without that sliver,
   or a fault had taken it, so the list still has all but f of the shards that the stripe had at the switch.

**Fix.** A slice counts as missing if the backup gives it to an unlisted node, since a later epoch than that of the newest memo on it. A backup that has missed a finish isn't asked.

The simulator, when it chooses too many nodes to leave out, no longer counts a sliver if both hold: at some time since its blob was certified it was on no disk, and the listed nodes have written down some of themselves, and nobody else,
for its slice. It then leaves out one more node, so the check is still made. With a rebuild that lets f + 1 shards pass, the same 23 of seeds 0..40 of `lost-ledgers` fail under the old count and the new.

Nor does it count one in such a slice whose copy a fault has taken. In one seed a listed successor had finished copying, and then lost a file. Only its unlisted predecessor had that sliver still, which no memo can say.

**Test.** `nor_does_one_whose_successor_only_the_backup_names`.

**Cost.** None.

With no backup of that epoch, a mark still vouched for an older memo: [recovery-2f](recovery-2f.md).

**An independent check** read the fix against backups that are old, from mid-change or half rebuilt, and found no false refusal. It agreed that the simulator had asked the impossible.
But the new count is a little less strict than it could be: it ignores the backup, and so also excuses what the fix can now detect. Only the directed test guards that.
