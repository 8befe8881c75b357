# recovery-2d: a rebuild that lacked at most f shards was refused (open in part)

**Seen.** In 4 of about 270 seeds of the simulator's case `short-lists`, and in one ordinary seed of 500. The rebuild changed nothing, and asked for `--abandon-volumes`, though no blob needed giving up.

**Causes.** The [memos](recovery-2.md) are a heartbeat behind the ledger, and a slice that none of them mentions counted as missing.

| the ledger was lost just after | what went wrong | fix | test |
| --- | --- | --- | --- |
| a rebuild | It gave each empty slice to anybody. The node that had it forgot it before the other had heard. | The slice starts with a node whose memo has it, which keeps it until the handoff ends. | `a_rebuild_takes_no_empty_slice_out_of_a_memo` |
| a rebuild with no backup, of a fleet that had shrunk | It left out the last volumes if they were empty, and the next switch added one again. The nodes that had heard of neither still named it, so the others' copies of it counted as late. | It keeps every volume that a memo names. | `nor_a_last_volume_that_is_empty` |
| a finish | A coordinator whose ledger had gone back within the epoch could write the leavers into the memos again, after they had been unplugged. | An older commit's memo replaces none. | `a_ledger_that_has_gone_back_within_an_epoch_does_not_bring_a_leaver_back_into_a_memo` |

Three of the four seeds lost the ledger just after a rebuild, and pass with the fixes. The second cause is that of seed 10200353 of 222ae145, and the third comes from reading.

**Cost.** None.

A node with no memo no longer stands for its shards where others have one. That refused the rebuild of a cluster that was seconds old, with every node listed, in one run of the tests. So it doesn't apply in the first epoch:
`the_first_committee_stands_for_its_shards_before_it_has_its_memos`. In that epoch its copy counts if it has at least half as many stripes as the volume's fullest.

**A switch that adds a volume** ([since fixed](#evidence-that-comes-before-the-memos)). Its first holders counted as missing until they have heard of it. That matters if the [successors](recovery-2b.md) name an unlisted holder in it, or an upload to it was cut short.
Its tests are `the_first_holders_of_a_new_volume_are_not_missing_before_they_have_heard_of_it` and `a_new_volume_that_has_only_an_upload_that_was_cut_short_lacks_nothing`.
Three earlier fixes made such tests pass, and were taken out because each could let a rebuild go on without more than f shards:

| attempt | why not |
| --- | --- |
| count the listed holders that the successors name for a new volume | one may be on a disk from before the switch, or on a wiped one that has taken an upload |
| skip a volume that is newer than the memos, if no node has newer successors | a full disk stores a mark without the successors, so blobs may have been confirmed in it |
| the first, but only holders with a memo from before the switch, and only if the list has no sliver of the volume | an old volume whose holders are all being replaced, and are all unlisted, looks just the same. The successors would have to say which volumes are new |

**A second rebuild before the first memos** (since fixed). A new cluster is rebuilt before some nodes have had any memo, and the ledger is lost again before they have. The first rebuild ended the first epoch, so they no longer stand for their shards,
and the second is refused though every node is listed. It changes nothing. They look just like wiped nodes that have taken an upload, which must not count.
`a_second_rebuild_with_every_node_is_not_refused_before_their_first_memos` shows it, and `names_and_revocations_that_are_newer_than_the_backup_outlast_a_restore` waits for the memos to keep clear of it.

**Not changed.**

- A change finishes on heartbeats that follow the memo without the leavers, but doesn't wait for that to be synced. To lose it, successors with over f shards must crash in that moment, and then the refusal names the leavers.
  With a check for it at every retirement, some dozens of seeds never found such a memo on a well node.
- A memo names nobody for a lacking slice of a node that has ever lost a disk. `status` counts that slice against f too, so it refuses no rebuild within f. Going by a recent loss would be unsafe:
  if over 2f disks are unmounted, their nodes soon have "all but what is lost", and would stand for their shards.

## An independent check

It read the first and the last fix in the table, and found no way round them. An empty slice that starts with a leaver, or with a node whose memo is old, is planned anew like any other. A memo with an older commit
has nothing that the newer lacks, and a rebuild's epoch is above every memo's.

The move of `nor_does_one_that_has_no_memo_yet` to the second epoch kept it as strict there, but gave up the first: nodes that had come back on empty mount points and taken one upload stood for the whole archive,
until their first memo. Hence the rule about half the stripes, with the test `but_not_if_they_have_only_the_last_stripes`. It is a rule of thumb: in a volume of one or two stripes it tells nothing.

A second check read that rule. It only takes copies out of the count, so it lets no rebuild go on that was refused before. It can refuse one within f, but only in the first epoch, while some nodes have yet to write their first memo,
and have under half of a volume's stripes. The refusal changes nothing. Nodes of 6b9345b have no memos at all, so it doesn't apply to them.
That is the likely cause of one refusal on real processes, of e9fb29c7: a cluster that was a second old had lost one node of 20, and was said to lack four. Three more runs were not refused.

Of its 300 `short-lists` seeds, one was refused, and with no new volume: seed 321 lost the ledger again 0.5 s after a rebuild that had lacked 7 shards. The next found 16 of 31 missing, of 10 allowed, in one
volume that had seen little use. Probably that volume's new holders hadn't heard of it, as above. **The cause is not proved, and this case has no test of its own.**

Two more such refusals follow superseded changes: what [recovery-2g](recovery-2g.md) leaves, which has no test either, and a wiped node that [counts for two shards](#a-wiped-node-at-both-ends-of-handoffs).

## The simulator's limits, read independently

- **Strays** on a node that took another's address are not required to survive. No certificate counts them, and the count of whole shards still applies, so that is as strict as the promise.
- **No rollback to a disk that a rebuild never saw.** It is turned away by design, which `short-lists` checks.
- **A node that was impaired just before a restore** counted as a lost disk, whatever its fault, so no other could lose its own. That left out faults within f. Now only a node that has ever lost a disk or a file counts so.

## Seconds after another rebuild

In seed 11003677 of f5fe1444 the ledger went back 4 s after a rebuild, and the next was refused with every node listed. Probably the memos were from before the first. Other code gives that seed another history. `a_rebuild_with_every_node_is_not_refused_seconds_after_another` shows one way to such a refusal, which may or may not be the seed's:
the first rebuild gives shards to nodes that had missed a change, and the others' memos name them before they have new memos of their own. To count such a node for its disk's ID would also count an old copy of that disk, so that was not done.

Seed 4 of `lost-ledgers` at ed0174b4 had another way, which is fixed. A rebuild's change finished within half a second, and the coordinator was then cut off. Nodes took a memo only from a coordinator that had passed the rollback check,
so by the log's times most still had theirs from before the rebuild, while one knew of the finish. Those then counted as having missed a change. Now a memo from before a rebuild gives way to any of the rebuilt ledger's
(`only_a_memo_from_before_a_rebuild_gives_way_to_a_ledger_that_is_unchecked`). With that alone added to ed0174b4, the seed passes.

## Evidence that comes before the memos

Two of the fixed seeds were refused on 45ad0bed, each for 2 shards of 5 with every node listed. A dump of the memos at the refusal showed why.

| seed | cause |
| --- | --- |
| `2 --case lost-ledgers` | n5 had missed whole changes. A rebuild scanned it and gave it shards, and the ledger was lost 0.14 s later. The new ledger's word named n5, whose own memo was still of epoch 6, while other old memos said that epoch 8 had finished. |
| `10 --case fragile-stripes` | Epoch 7 added volume 24, and two of its holders were down from before that. The successors named them, but could only ever count against a list. |

Both are one kind. Slices are handed out before their holders have memos, and a holder that hasn't heard looked like one with a wiped or an old disk. The three attempts above tried to infer the difference. Now whatever hands out the slices writes it down.

| evidence | written | what it allows | why that is sound |
| --- | --- | --- | --- |
| `LastRebuild` | by a rebuild, on each disk, in the write that notes its check of the roots | until the rebuilt ledger finishes a change, such a node counts where others name it | an earlier copy of the disk and a wiped one lack it, and nothing is released before a finish |
| its sum of the disks' IDs | the same | with every one of those disks listed, a slice that no memo mentions is not missing | until its second switch the ledger has no other holders |
| `Successors::sole_holders` | by a gateway, before it confirms anything in an epoch | a new volume's listed holder counts before it has heard | it goes by the disk's ID, and only for a slice that has no previous holder |
| `Successors::volumes` | the same, even on a full disk, or the mark is refused | the latest switch's volumes lack nothing if no listed node counts them | nothing was confirmed in them |

A disk that goes back to a time since the last finished change still passes for itself, as it does in any volume.
With these the two seeds have the same restores at the same times, and pass. The four tests that were expected to fail pass too, given that evidence, and each has a counterpart that must be refused.

Fresh seeds are too few to show a gain. Before, none failed of 200 of `lost-ledgers`, 200 of `fragile-stripes` and 124 of `short-lists`. After, none failed of 200 and 251 of the first two.

| instead | why not |
| --- | --- |
| have the rebuild write every node's memo | after a rehearsal into a spare database, the real ledger's memos would be a hundred epochs too old to replace them |
| go by `roots_checked` | a node also sets that by itself, and withdraws it |
| put a new volume's holders in every memo | volumes can double at a switch, and a memo is in every heartbeat's response |

An independent check found three ways in which that evidence let a rebuild go on without over f shards.

| what passed | why | now | test |
| --- | --- | --- | --- |
| disks that had missed changes since a *rehearsed* rebuild. Seen on real processes | its stamp counted once commit numbers had passed its own. That takes the real ledger two million commits, and it then lasted for a hundred epochs | some node must have heard of its epoch too | `a_rehearsed_rebuild_speaks_for_no_disk_that_has_missed_a_change_since` |
| disks that the rebuilt ledger had found to be old | the sum of the disks overruled a memo that named nobody | such a memo stands | `nor_does_a_rebuild_for_disks_that_its_ledger_has_found_to_be_old` |
| a new volume, when only volume 0 had been given up | the count of volumes was believed without the mark replicas | only if volume 0 lacks at most f | `a_new_volume_does_not_pass_for_unused_without_the_mark_replicas` |

A rehearsal's stamp could still count during one change, the 101st after it, whose epoch has the same number: [recovery-2i](recovery-2i.md).

**Still open.** The count of volumes is believed only for the latest switch. After a superseding one, the mark replicas that knew better may have handed everything over, and not be listed.
So a volume with only a failed upload is still refused if its change was superseded, nothing has been confirmed since, and holders of over f shards heard of neither switch: `nor_does_it_once_its_change_has_been_superseded` is expected to fail.
A memo that said how many volumes have live stripes would close that. What [recovery-2g](recovery-2g.md) leaves is open too, so `short-lists` stays out of CI.

## A cluster's first second

With faster uploads, `small_stripes_do_not_wait_for_each_other_and_stay_small_when_the_ledger_is_rebuilt` lost its ledger under a second after the founding, and was refused in 13 of 48 runs.
Only some nodes have their first memos by then. `local up` now waits up to 2 s for them. A fleet that is founded another way still has that second, and the rebuild's rule is unchanged.

## A wiped node at both ends of handoffs

**Open.** The fix of [stripes-2](stripes-2.md) changed the history of the fixed seed 94, which then met a refusal that [one seed had met before](../simulation.md#on-e345fdc).
A node was wiped, and two switches followed within a second. It was then the previous holder of shard 0 of a volume, since the first, and the holder of its shard 2, since the second. f was 1.
No stripe can lack both, so that is within f. But a slice counts as missing if any node that its memo names is away, whatever committee that node was in.

To count for each committee takes the epochs in which each of those nodes held the slice. Memos have only names, and even the ledger has no epoch for a previous holder.
A count that guessed would let a rebuild go on without over f shards, so none was built. With only one switch since the last finish, the order of the names might do, but that is not the seed's case.

`a_wiped_node_that_gives_one_shard_and_gets_another_counts_for_one` is expected to fail. In just this case the simulator's operator follows the refusal, and adds `--abandon-volumes`. Every blob must still survive, and in seed 94 each does.
