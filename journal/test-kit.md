# One test kit

0.1 had three cluster drivers, three fault injectors and two judges: the drill's, the cluster tests', and those of `scripts/check-promises`.
That last one had found a lost blob, and took half an hour or more, so no CI ran it. A simulator would have made a fourth of each.

Now [`testkit`](../crates/testkit) has the kinds of fault, the history and the judge, with no I/O. [`drill`](../crates/drill) has the one
driver and injector for real processes, and the clients. The cluster tests' harness wraps those. All that was removed is at b2838ed.

## Choices

- **The history has no HTTP in it,** but for an optional head on each answer. A request is an upload, a hold, a name's put and so on, and
  an answer is an outcome and a body. So the simulator records the same history with no gateway.
- **The judge works out what is expected.** The old checker's clients marked a request `race` or `doomed`. Now a blob is searched for a linear
  order if anybody ever let go of it, and a driver says only what conditions it kept the cluster in, and when.
- **The search is our own,** in 60 lines. A model may leave choices open, and a write with no clear answer may happen at any later time or never.
  We knew of no Rust library for that, and tried none. A property test holds the search against trying every order.
- **A measurement that only one scenario makes is an assertion in that scenario,** such as the space that a lost index costs. As events they had
  needed a record, a check and a forgery each, for one comparison.
- **Disks refuse reads and writes through strace.** A limit on file size would hit the log too. Reads fail with ENXIO, since EIO is taken for rot.
- **One gateway's link** is told by its Unix group, since gateways share an address. That takes root.

| lines | b2838ed | after |
| --- | --- | --- |
| `crates/drill` | 3,997 | 3,986 |
| `crates/testkit`, and its mutation tests | | 2,258 and 851 |
| the cluster tests' harness | 1,047 | 1,246 |
| `scripts/promises`, and its scenarios as cluster tests | 3,147 | 1,614 |
| one-off measuring scripts | 467 | 0 |
| all | 8,658 | 9,955 |

**It is longer, not shorter.** The Python ran to 160 columns and more, and there are seven new faults and four new checks.

## What is stricter

- A signature may be refused for its date only by a gateway whose clock was set wrong.
- Reads and listings through S3 are retried and timed like any other.
- An unanswered deletion takes effect once at most. It used to excuse every later "absent".
- A panic in any log counts as a death.
- A 404 and a 410 are no longer the same to a clerk. The drill checks each certificate's quorum and sizes.
- Two faults of one coordinator no longer pass for an outage of both.
- New: `successors-ready`, `margin-is-true`, `healthy-nodes-stay`, `sick-nodes-go`. Every cluster test that waits for a change to finish also asks that each
  node which it hasn't harmed is ready, unless a blob has been lost.

## What is looser, or different

Two independent reviews held the kit against b2838ed. **They can't confirm that no assertion is weaker,** because of the first of these. The next two are false alarms of the old checks.

- **`change-within-bound` allows for a node that is slow or partly partitioned:** twice the time for which it was, and at most the bound again. 0.1 gave up on
  such a node before the bound, which made the check true by definition. A change now waits for it, by design, so the old check would fail on the product.
- A lookup may be refused, if it says so, or cut when it overlaps a write to the same blob. That now covers `HEAD` and certificates, which the old checker didn't race, and the 2 s after a release's grace period ends.
- A node first seen to be leaving just after a switch may have been told just before it.
- After a rebuild, a name or hold that was written since the backup is not judged. Its blob still is. The old checker asked nothing of those either.
- A wait that only tells "never" from "not yet" was 120 s, as in the other cluster tests, for 90. It is now 90 s again.
- A node that lacks a lost stripe stays unready, and `successors-ready` has no excuse for that. A scenario that leaves one lost past the bound must call that time degraded.
  The four tests of lost parts didn't, and so failed if they took over 13 s. They now do, and are judged on every other promise before that is on record.

The same assertions also meet fewer situations:

- **Each scenario has its own new cluster, and is played once.** The old runs played them in a random order on one archive, which grew to gigabytes, on four shapes of
  cluster and three ledgers. These use ten nodes and mostly SQLite. The drill and the simulator vary the shape and the order, but not with these scenarios.
- **A seed means another drill,** since there are more faults to draw from. Lasting faults that leave a node of some use are healed after the next change, where the drill
  used to retire the node.
- The scenarios' load has ten clerks and 13 editors' requests a second, for nineteen clients.
- A frozen `put` and a silent upload have a loss of their own, and don't share it with the parts. They are judged by assertions, and are not in the history.
- The acts that were already cluster tests, listed below, have less load or none, and a standby that lacks a blob has no real nodes.

The second review restored these, and all pass:

- The bound holds in a drill through any partition that isn't partial. One advance makes one epoch, also in a run with a restore.
- Beyond f, a read that must succeed does so within 15 s, as do a hold and a name's read. An upload works within 20 s of `--trust-ledger`.
- A copy of a lost object changes neither a new name nor one that has an object. An S3 upload may lose all its parts, or its middle.
- All ten nodes restart in turn. One wiped node counts against f, as two do. `put` and `get` are each killed four times.

## Checks that were changed later

The same review went through each check that was changed since 4269456. It tightened those that excused more than their false alarm needed.

| what changed | was the old one wrong? | now |
| --- | --- | --- |
| a holder may lack lost stripes where a recovery kept a weak one | no: this is a known miss of the product | stays. It goes by volume, and the last look at the disks by stripe |
| a sick node in maintenance keeps its shards | yes | only until its time is up, whatever `status` goes on saying |
| a node in maintenance may be emptied if its disk has ever been full | no: the product does that, and the guarantees now say so | only until it has been well and in touch for 5 s |
| restarts don't age during an outage | yes | only a restart that ended in one, and until that one ends |
| a failing disk hides a crash loop | yes | only as it begins and ends. Between those the node is silent |
| the cluster is degraded for 20 s after an upload needed a hung disk beyond f | yes | only the uploads that were under way were excused, and [now none is](bugs/D6.md) |
| a short outage adds to a node's silence; a part gets 404 across a restore; an earlier try overlaps a certificate; a gentle period ends 1 ms sooner; the old committee counts holders that stayed; a run waits for abandoned uploads; a spot check ends before a disk hangs | yes | as they were changed |
| a certificate counts its shards, and doesn't name them; the largest set that a small call can name; `put`'s part size; leases, digests and live sets | what it tested has gone | each has a successor |
| the store's tests | the layout has gone | restored: bits flip at the ends of blocks, the fullest disks, no scrub before new slivers are read back, a second put of a salvaged sliver, a scrub's number of reads |
| a rebuild throws no stripe away | no | it had lost its test, and has one again |
| slivers of 5 KB take 3% more space, raised to 5% | **no: the new store takes 3.6%** | 4% with whole extents, and 5% with one stripe in each |

## Where each check went

The drill's checks keep their names in [drills.md](../docs/drills.md), except that `names-and-holds-last` is now `names-are-linearizable` and
`only-unkept-blobs-go`. Its planted histories, and the forgeries of `--doctor`, are in [`tests/mutations`](../crates/testkit/tests/mutations).
A forgery of a check that became an assertion has gone. Tests without a folder below are in [`judged`](../crates/shardtide/tests/cluster/judged).

| `judge.py` | now |
| --- | --- |
| `right_bytes` | `right-bytes`; an object's ETag and content ID must name one blob that was sent |
| `never_denied` | `no-false-not-found` |
| `still_readable`, `ranges_are_readable` | `readable-at-end`: every audit must succeed |
| `saved_only_with_a_quorum` | `saved-only-with-a-quorum`, `certificates-verify` |
| `certificates_verify` | `certificates-verify`, for every certificate and not a sample; forgeries of one, by ID and by size |
| `nothing_invented`, `revoked_tokens_fail`, `an_unvouched_ledger_is_not_advanced` | `nothing-invented`, `only-retryable-errors`: each such request says what it deserves |
| `a_restored_ledger_refuses` | `restored-ledger-refuses` |
| `only_retryable_errors` | `only-retryable-errors` |
| `names_are_linearizable`, `only_unkept_blobs_go`, `orders_take_effect_once` | the same names, with the same models |
| `transfers_resume` | `parts-are-kept`; `resuming::put_and_get_send_nothing_again_that_was_saved` |
| `changes_refuse_nothing`, `stalls_are_bounded` | `nothing-refused`, `bounded-stalls` |
| `changes_keep_their_bound` | `change-within-bound`; one epoch for each advance is in `orders-take-effect-once` |
| `no_process_dies`, `the_run_ends` | `no-process-dies`; `readable-at-end`, `fsck-clean`, and a test fails when a wait does |
| `nothing_lost_is_certified` | assertions in `losses::*parts*`, and `lost_bytes::an_upload_that_outlasts_*` |
| `the_margin_counts_every_loss` | `margin-is-true`; assertions in `leavers_that_return_empty_*`, `a_disk_whose_reads_hang_*` and `losses::parts*` |
| `nodes_can_fail_is_true` | `margin-is-true`; `while_the_fleet_doubles_*` |
| `the_unhealed_count_against_f` | `wiped_nodes_count_against_f_*` |
| `a_lost_index_costs_no_space` | the test of that name |
| `heavy_racks_are_warned_of` | `once_there_are_enough_racks_any_can_die` |
| `a_restored_ledger_deletes_nothing` | `lost_ledger::a_successor_that_returns_before_any_mark_replica_deletes_nothing` |
| `gateways_keep_their_ports`, `retirements_outlast_a_rebuild` | assertions in every restore; `operating::a_gateway_keeps_its_port_*` |
| `repair_keeps_to_its_rate` | `between_any_two_readings_repair_keeps_to_its_rate`, with the same limits |
| `silence_keeps_nobody_out` | `silent_uploads_keep_nobody_out_*` |

| act | now |
| --- | --- |
| `leavers_crash`, `a_long_handoff_loses_its_leavers`, `successors_fail`, `nodes_go_deaf`, `the_whole_fleet_is_replaced`, `everything_is_killed`, `leavers_return_empty`, `the_fleet_doubles`, `racks_are_too_few`, `uploads_fall_silent`, `repair_is_metered` | `changes` |
| `disks_go_back`, `disks_rot`, `files_are_wrecked`, `ranges_meet_failures`, `ranges_meet_2f`, `fsck_is_taken_at_its_word`, `uploads_follow_a_deletion`, `indexes_are_lost`, `wiped_nodes_count`, `reads_hang`, `everything_rots` | `disks` |
| `twins_meet_a_change`, `objects_are_copied_onto_themselves`, `names_hold_nuls`, `calls_arrive_late`, `a_token_is_revoked`, `listings_come_in_pages`, `uploads_expire` | `races` |
| the three `lost_*`, `parts_go_with_the_dead`, `parts_go_and_are_superseded`, `the_ledger_has_to_be_trusted` | `losses`. The frozen `put` and the silent upload are in `uploads_that_sleep_through_a_loss_*` |
| `the_ledger_loses_a_moment`, `_a_name`, `_a_hold`, `_a_switch`, `the_gateways_forget_it_too`, `everyone_forgets_it`, `few_nodes_hear_of_a_name`, `the_ledger_is_lost_under_load`, `nothing_stops_for_a_restore` | `restores` |
| `everything_restarts_in_turn` | the test of that name |
| `the_ledger_is_away` | `what_a_gateway_has_looked_up_*` on SQLite and on a lone PostgreSQL that crashes; `failover` on Patroni |
| `the_front_fails`, `a_gateway_oversleeps` | the drill, and its `stale` fault |
| `others_crash_next`, `more_than_f_die`, `a_change_sticks` | were already `healing::f_shards_miss_a_write_*`, `failures::as_nodes_*`, `handoff::a_stuck_change_*`, with less load. `nothing_is_saved_while_over_f_shards_are_away` puts the second before the judge |
| `the_ledger_goes_back`, `successors_return_first`, `a_coordinator_sleeps_through_a_restore` | were already in `lost_ledger`, the last only on PostgreSQL |
| `a_standby_lacks_a_blob` | was already the coordinator's `a_standby_that_lacks_the_last_blob_is_noticed`, without real nodes |
| `parts_go_with_wiped_disks`, `the_disk_fills`, `a_port_is_taken`, `transfers_resume` | were already in `lost_bytes`, `full_disk`, `operating`, `resuming` |
| `healing_is_congested` | `wiped_nodes_heal_through_a_narrow_network_that_loses_packets`; also `congestion`, whose queue overflows |

## The port finds what the checker found

Each bug of [the independent check](independent-check.md) was put back, one at a time, by disabling its fix. Each was run once.

| bug | test | failed by |
| --- | --- | --- |
| an upload is answered before any node has witnessed it | all three `the_backup_lacks_one_blob_*` | `no-false-not-found`, `restored-ledger-refuses`; with only the coordinators stopped, the blob was erased, as it first was |
| a rebuild forgets who was retired | `the_backup_lacks_one_blob_and_the_gateways_forget_it_too` | its assertion |
| a new coordinator refuses calls | `everything_restarts_in_turn` | `nothing-refused`, 13 of 108 |
| a scrub reads files that have been deleted | `a_clean_fsck_is_true_however_files_were_wrecked` | `readable-at-end`, for 2 blobs of 10 MB. The port had had only small ones, which outlast such a loss |
| a node writes to a deleted log | `what_nodes_acknowledge_after_their_files_were_deleted_*` | `readable-at-end`, 12 blobs |
| a node that returns empty counts as sound at first | `wiped_nodes_count_against_f_*` | maintenance was granted |
| so does a leaver | `leavers_that_return_empty_count_against_f` | the margin |
| `nodes_can_fail` ignores what has yet to be handed over | `while_the_fleet_doubles_*` | it was too high |
| a lost master isn't replaced by its upload | `masters_that_were_lost_with_wiped_disks_come_back` | it couldn't be read |
| a copy onto itself undoes a put | `the_copy_of_an_object_onto_itself_undoes_no_put` | `names-are-linearizable`, 6 of 6 |
| a NUL reaches PostgreSQL | `a_nul_in_a_name_harms_nobody` | `nothing-refused`, 178 of 2,199 |

Not put back: the rebuilders that got ahead of their rate, and the node that forgot its slivers 64 to a commit. Both showed only with gigabytes on a node.

## What it has found

- **Before the health model,** `ten_changes_in_a_row_*` failed, since the first round's sick nodes were never all replaced, and so did
  `a_partition_of_the_coordinators_*`, with six healthy nodes replaced. `a_bad_link_of_one_gateway_*` passed even then, since 0.1 never listened to
  gateways. Of drills 1 to 14, only seed 14 showed the lack: `margin-is-true` and `sick-nodes-go` were broken. Few of a drill's faults last.
- **After it,** 39 of seeds 7 to 46 passed, with 144 changes and 1,453 faults in the 40 (development build, busy machine).
- **A quick rolling restart of the coordinators refused 3 of 94 requests.** A call found one coordinator down, was held by the other until that stopped too, and gave up,
  though the first was back. It now goes round again.
- **Seed 7, the other, had a healthy node replaced, and the check was wrong.** One coordinator was cut off from the older nodes, and the other was killed for longer than
  dead-after. So few nodes that no coordinator can hear are replaced by design. That one case is now excused.
