# Every bug

Each bug that was known at 6b9345b or has been found since. A linked ID has a page, with how it showed, its cause, its fix, all its tests, its full cost and any lesser limits that are left.
IDs in one row are the same bug. Those like `store-2` come from the reviews of that commit, and those like `A3` from a list of what its own documents admitted.

`cargo test NAME` runs a test. Those that begin with `test_` are Python, in [tests/s3](../../crates/shardtide/tests/s3). An open bug's test asserts the right behaviour, and is
[expected to fail](../../CONTRIBUTING.md#tests-that-are-expected-to-fail). [cost-of-the-fixes](../cost-of-the-fixes.md) has what the fixes cost together, as measured.
[untested-fixes](untested-fixes.md) has the tests of older fixes that had none.

| ID | state | what | main test | cost |
| --- | --- | --- | --- | --- |
| | | **Open, with a script in [tests/regression](../../tests/regression) that is expected to show it** | | |
| [order-6](order-6.md) | open | A proxy's copy of a conditional request fails all its call's tries with 503 | `scripts/repros order-6` | a fix could confirm what was not done |
| [late-1](late-1.md) | open | A slow put gets 503 if a like one has only just passed it | `scripts/repros late-1` | a fix would let a first try through |
| [fourth-3b](fourth-3b.md) | open | After a rebuild fast clocks can have every signed S3 write refused | `scripts/repros fourth-3b` | a fix would lose data with slow ones |
| [rights-4](rights-4.md) | open | A member's nameless blobs pass the quotas of all its groups | `scripts/repros rights-4` | |
| [rights-6](rights-6.md) | open | An editor who is moved keeps an old group, and lacks the new one | `scripts/repros rights-6` | |
| [rights-7](rights-7.md) | open | `events` says that an editor has used the join secret | `scripts/repros rights-7` | |
| [rights-9](rights-9.md) | open | A moved editor takes his old project's master back | `scripts/repros rights-9` | |
| [rights-10](rights-10.md) | open | Once his group has gained any right, an editor can't bring back the bucket that he deleted | `scripts/repros rights-10` | |
| [rights-2](rights-2.md) | open | `reads` of a key shows no download, if the key was edited soon after | `scripts/repros rights-2` | |
| [rights-11](rights-11.md) | open | A project's auditor finds no reads once its bucket has been deleted | `scripts/repros rights-11` | |
| [rights-12](rights-12.md), limits-3 | open | Reads that a gateway's full disk has cost leave no `GAP` | `scripts/repros rights-12` | |
| [rights-13](rights-13.md) | open | A file is served whole just after its takedown | `scripts/repros rights-13` | |
| [suspect-9](suspect-9.md) | open | A thief's recovery key opens all that is saved after the manual's steps | `scripts/repros suspect-9` | |
| [suspect-11](suspect-11.md) | open | A paused host gives 404 for a confirmed file, and lists an old value | `scripts/repros suspect-11` | |
| [crypt-1](crypt-1.md) | open | A file that is put again with `shardtide put` stays plain | `scripts/repros crypt-1` | |
| [crypt-2](crypt-2.md) | open | A gateway that has missed `upgrade --finish` stores later uploads in plain | `scripts/repros crypt-2` | |
| [crypt-6](crypt-6.md) | open | After a scan, `nodes --readable` leaves out new disks that have plain bytes | `scripts/repros crypt-6` | |
| [r3-restore-2](r3-restore-2.md) | open | After a rebuild, a token with a scope can't restore the blob that it has dropped | `scripts/repros r3-restore-2` | |
| [limits-1](limits-1.md), r3-clients-17 | open | One token's ZIPs keep every other token's out | `scripts/repros limits-1` | |
| [limits-2](limits-2.md) | open | ZIPs of a large folder take a gateway far past its `--memory` | `scripts/repros limits-2` | |
| [limits-4](limits-4.md) | open | Ranged reads of one very large master stall everybody's reads | `scripts/repros limits-4` | |
| [limits-5](limits-5.md) | open | In an outage, listings of large masters take a gigabyte outside `--memory` | `scripts/repros limits-5` | |
| [r3-outside-10](r3-outside-10.md) | open | A ZIP with a file and a folder of one name doesn't unpack | `scripts/repros r3-outside-10` | |
| [r3-outside-11](r3-outside-11.md), r3-page-5 | open | One name such as `9:16` stops a whole folder's ZIP | `scripts/repros r3-outside-11` | |
| [r3-outside-15](r3-outside-15.md) | open | A ZIP's files are dated hours ahead, or behind | `scripts/repros r3-outside-15` | |
| [r3-clients-8](r3-clients-8.md) | open | Behind nginx, a ZIP that is cut short arrives as a finished download | `scripts/repros r3-clients-8` | |
| [r3-outside-12](r3-outside-12.md) | open | A deletion that is undone is posted as two removals | `scripts/repros r3-outside-12` | |
| [r3-outside-14](r3-outside-14.md) | open | A notification lacks fields that AWS's parser needs | `scripts/repros r3-outside-14` | |
| [r3-clients-7](r3-clients-7.md) | open | Two tokens' runs of `events --post` share one place in the feed | `scripts/repros r3-clients-7` | |
| [r3-clients-11](r3-clients-11.md) | open | `events --post --since 0s` misses what is saved before its gateway first answers | `scripts/repros r3-clients-11` | |
| [r3-outside-13](r3-outside-13.md) | open | A copy in place that asks for encryption gets 400 | `scripts/repros r3-outside-13` | |
| [r3-outside-17](r3-outside-17.md) | open | A publication on the ledger's database stops all uploads | `scripts/repros r3-outside-17` | |
| [r3-operator-10](r3-operator-10.md) | fixed | A slow disk under the primary and etcd's leader stops uploads for 20 s | `scripts/repros r3-operator-10` | |
| [keel-2](keel-2.md) | open | `put` gives up, and never sends again the parts that are on too few shards | `scripts/repros keel-2` | |
| [keel-3](keel-3.md) | open | No gateway is ready for `dead-after`, though a detour would take uploads | `scripts/repros keel-3` | |
| [steward-4](steward-4.md) | open | After a catch-up, a former gateway's reads are gone with no `GAP` | `scripts/repros steward-4` | |
| [bosun-2](bosun-2.md) | open | With no room for two copies, two sound ledger machines save nothing | `scripts/repros bosun-2` | a fix gives up a stale copy |
| [mirror-leftovers](mirror-leftovers.md) | open | With versioning at the copy, the mirror still undoes some edits | `scripts/repros mirror-leftovers` | |
| [sluice-1](sluice-1.md) | open | One unconfirmed edit on a restored backup takes a scan | `scripts/repros sluice-1` | |
| [tiller-2](tiller-2.md) | open | An old rclone can't begin a folder beside a `.bin` object of its name | `scripts/repros tiller-2` | a fix could lose a copy that `crypt` has made |
| [steward-5](steward-5.md) | open | The manual's `pg_restore` deadlocks with the coordinators | `scripts/repros steward-5` | |
| [r3-porter-1](r3-porter-1.md) | open | A vendor can't deliver a folder that has identical large files | `scripts/repros r3-porter-1` | |
| [r3-porter-2](r3-porter-2.md) | open | A vendor's rerun sends every saved file again, and fails for one with a new date | `scripts/repros r3-porter-2` | |
| [r3-porter-4](r3-porter-4.md) | open | A copy in place to another storage class gets 400 | `scripts/repros r3-porter-4` | |
| | | **Open, with a test that is expected to fail** | | |
| [recovery-8b](recovery-8b.md#a-command-while-too-few-nodes-answer) | open | A token whose revocation was lost gives a command while no node answers | `known_bug_a_revoked_token_gives_no_command_though_no_node_answers` | a fix would need the join secret in an emergency |
| [fourth-1b](fourth-1b.md) | open | MinIO's first try can undo an edit that its own token signed in the same second | `a_late_try_follows_no_edit_that_its_token_signed_in_the_same_second` | a fix caused order-2 |
| [undated-call](undated-call.md) | open | A link's put that was held up replaces a later master | `a_link_that_was_held_up_replaces_no_later_master` | a fix would end a link at its key's first write |
| [tools-11](tools-11.md) | open | The retry of a client that sends no ID takes effect again, if its first try's answer was lost | `a_retry_with_no_id_does_not_take_effect_again` | no fix is possible |
| [blank-1b](blank-1.md) | open | A node that has healed of a zeroed log counts as missing in a rebuild, for `--delete-after` | `a_store_that_has_healed_of_a_zeroed_log_counts_in_a_rebuild` | a fix would weaken a guard |
| [A3](A3.md) | open | Far beyond f, a backup from before a switch is believed | `nodes_that_missed_a_switch_do_not_vouch_for_a_backup_that_lacks_uploads` | a fix stopped uploads, and was undone |
| [F1c](F1c.md) | open | A node that is asked for help can answer with a forgery | `a_leaver_cannot_hand_over_a_forgery` | outside the promises; a fix needs a new format or protocol |
| [folder-1](folder-1.md) | open | The editors' page leaves out a folder's symbolic links | `a_dropped_folders_symbolic_link_is_saved_or_counted_as_not_saved` | the browser hides them |
| [scopes-1](scopes-1.md) | open | A scoped token can tell that the cluster had the bytes which it uploads | `a_certificate_does_not_tell_a_scoped_token_that_the_cluster_had_its_bytes` | a fix needs a blob for each scope |
| [store-11](store-11.md) | open | A partly zeroed file is claimed until it is read | `slivers_at_the_zeroed_end_of_a_segment_are_not_claimed` | no fix is possible |
| [late-flip](late-flip.md) | fixed | A bit that flips in a gateway certifies a blob that can't be read | `neither_a_blob_nor_a_part_is_saved_and_the_next_try_succeeds` | 2% of an upload's processor time |
| [A6](A6.md) | fixed | `fsck` passes a sliver that a faulty gateway got wrong before its checksum | `a_clean_fsck_leaves_no_parity_that_was_wrong_before_its_checksum_was_made` | `fsck` reads twice, and a suspect decodes the stripe |
| [change-5b](change-5b.md) | open for decodes on shared cores | Many small blobs outlast the bound | `small_blobs_on_a_crowded_machine_are_decoded_within_the_bound` | the bound gains 3 ms a blob |
| [C5](C5.md), part of E5 | open | Many rebuilders swamp one machine | `successors_on_a_crowded_machine_are_ready_within_the_bound` | a fix didn't help |
| [E8](E8.md) | open | On many small nodes repair's traffic passes 1.25 times | `a_rebuild_from_many_small_helpers_takes_little_more_traffic_than_its_size` | a fix was not enough |
| [D10](D10.md) | open | A full node whose reserve another program has drained can't delete | `a_full_disk_whose_reserve_has_been_drained_can_still_be_emptied` | a fix failed the store's soak test; freeing a few blocks ends it |
| [recovery-2d](recovery-2d.md) | open in part | A rebuild within f can be refused after a superseded change. Fixed for a finish, a rebuild and a new volume | `nor_does_it_once_its_change_has_been_superseded` | three fields in a node's identity |
| [short-spare](short-spare.md) | open in part | A rebuild that may lack a blob keeps a stripe that no node can repair | `nor_is_one_after_a_rebuild_that_may_lack_a_blob` | a fix could lose what a later rebuild needs |
| [recovery-14](recovery-14.md) | fixed, but for one case | After a fork, a rebuild brings back a blob that the backup has as deleted | `a_fork_brings_back_no_blob_that_the_backup_has_as_deleted` | two lookups for each replayed hold or name |
| [two-waits](two-waits.md) | open, with no test | Under Red Stuff a repair waits twice for lost checksums, and a short change is late | – | – |
| [r3-page-2](r3-page-2.md) | open, with no test | On the editors' page, an upload that a quota refuses blocks itself and others | | |
| [r3-page-3](r3-page-3.md) | open, with no test | On the editors' page, a session that ends during an upload hides the failure | | |
| [r3-page-4](r3-page-4.md) | open, with no test | The editors' page doesn't follow a change of rights | | |
| [r3-page-6](r3-page-6.md) | open, with no test | On the editors' page, Search below and the ZIP ignore the view | | |
| [r3-page-7](r3-page-7.md), r3-page-8 | open, with no test | The editors' page has unclear refusals, a narrow breadcrumb and double downloads | | |
| | | **Fixed: lost or denied data** | | |
| [bosun-1](bosun-1.md) | fixed | The steps for two lost machines deleted a last copy of the ledger that was set aside | `no_ledger_is_founded_beside_a_copy_that_is_set_aside` | none |
| [tiller-1](tiller-1.md) | fixed | A forked job's put was confirmed, and placed under an older value | `test_a_retry_whose_id_may_be_that_of_an_older_call` | such a retry gets 400 |
| [steward-1](steward-1.md) | fixed | An edit just after the join secret changed was lost with the ledger's machine | `scripts/repros steward-1` | none |
| [crypt-3](crypt-3.md), crypt-4, crypt-7 | fixed | A recovery key that was printed opened nothing, and left no event | `a_command_for_the_keys_leaves_one_event_and_outlasts_the_ledger` | the commands must reach the nodes |
| [key-files](key-files.md) | fixed | A node wrote over files of keys that it couldn't read, and drained its reserve | `files_that_make_no_sense_for_a_moment_lose_no_key_to_an_older_ring` | two small files stay |
| [steward-2](steward-2.md) | fixed | A recovery key that was ended while in the secret's file opened the new data key | `an_ended_recovery_key_opens_no_later_key_for_being_in_a_coordinators_file` | none |
| [rights-1](rights-1.md) | fixed | A file that was put again yesterday expired today | `a_put_that_keeps_its_object_begins_its_days_anew` | such a put writes its object's row |
| [rights-3](rights-3.md) | fixed | An admin's `undelete` took a project's files off its quota | `what_an_admin_undeletes_stays_charged_to_its_writer_and_their_group` | none |
| [suspect-7](suspect-7.md) | fixed | A rebuild that held every blob ended a takedown | `a_rebuild_leaves_every_table_as_it_was` | none |
| [suspect-8](suspect-8.md) | fixed | Parts that were copied before a takedown ended it | `an_upload_with_a_part_that_was_copied_before_a_takedown_does_not_end_it` | a read in each completion |
| [r3-restore-1](r3-restore-1.md) | fixed | After a rebuild, purged versions counted against a quota | `a_rebuild_leaves_every_table_as_it_was` | an outcome for each version whose grace ends |
| [r3-restore-3](r3-restore-3.md) | fixed | A catch-up that was run again took a file down | `dropping_the_holds_of_a_named_blob_is_no_takedown_once_the_name_has_gone` | none |
| [r3-restore-5](r3-restore-5.md) | fixed | After a catch-up a gateway refused to advance the epoch | `a_rebuild_that_sets_the_ledgers_clock_back_leaves_no_time_in_its_future` | none |
| [r3-restore-6](r3-restore-6.md) | fixed | A catch-up undid `maintenance` | `maintenance_and_its_end_outlast_the_ledger` | the command takes two rounds |
| [r3-disks-5](r3-disks-5.md) | fixed | A catch-up forgot the rot that was to be followed up | `after_a_catch_up_all_is_read_until_a_change_has_finished` | with turns, one change reads everything |
| [r3-history-7](r3-history-7.md), forks-7 | fixed | A gateway kept a revocation that the ledger had lost | `a_gateway_forgets_a_revocation_that_no_node_had_when_the_ledger_lost_it` | none |
| [lost-purge](lost-purge.md) | fixed | A blob that had had 410 was back after a catch-up | `a_blob_that_has_had_410_stays_deleted_through_a_catch_up` | a 410 waits for the purge's row |
| [ended-secret](ended-secret.md) | fixed, but for a renewed secret | `retire` succeeded though too few nodes had stored it | `a_node_can_be_retired_while_too_few_are_up_to_store_that` | it then exits with 75 |
| [r3-outside-1](r3-outside-1.md), 2, 3, 4 | fixed | `put --mhl` saved damaged files that it had not matched with their entries | `whatever_its_history_a_delivery_is_judged_by_what_was_sealed` | an unlisted file replaces nothing |
| [r3-clients-14](r3-clients-14.md) | fixed | An older upload replaced a master that was moved onto its key | `no_model_client_undoes_a_write_that_began_later` | that upload gets 400 |
| [r3-clients-15](r3-clients-15.md) | fixed | The retry of an older `put --to` replaced a later conditional write | the same | that retry gets 400 |
| [r3-clients-16](r3-clients-16.md) | fixed | Two `put`s of one file spoiled each other's parts | `parts_that_two_runs_have_cut_in_other_places_are_kept_and_not_blamed` | none |
| [suspect-1](suspect-1.md) | fixed | A late try was stored after its retry and a later master | `a_passed_upload_goes_under_every_put_that_began_later` | a query for a passed upload |
| [suspect-2](suspect-2.md) | fixed | An SDK's retry of an older upload replaced a master | `no_model_client_undoes_a_write_that_began_later` | a note for a put, a transaction for a copy |
| [suspect-3](suspect-3.md) | fixed | rclone under another name deleted a later master, or the last good copy | `test_also_under_another_name` | 400 for any passed upload with `mtime` |
| [suspect-4](suspect-4.md) | fixed | A put that had waited landed in a new bucket of the same name | `no_write_lands_in_a_bucket_that_was_made_since_it_came` | a row is read for each write |
| [forks-1](forks-1.md) | fixed | a paused primary woke, and a blob that had its certificate was lost | `the_remains_of_a_stale_upload_never_replace_a_blobs_copy` | |
| [forks-2](forks-2.md) | fixed | a stale copy's purge made a catch-up drop a master that was uploaded again | `a_stale_purge_takes_no_blob_that_is_in_its_grace` | |
| [forks-3](forks-3.md) | fixed | a rebuild skipped a stale edit of a group, and left the group with no rights | `a_stale_copy_revokes_a_token_for_good_but_takes_no_right_from_a_group` | |
| [forks-4](forks-4.md) | fixed | a paused primary woke, and the whole cluster stopped until it was scanned | `the_remains_of_a_stale_upload_never_replace_a_blobs_copy` | |
| [forks-5](forks-5.md) | fixed | a paused primary woke, and a takedown ended | `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served` | |
| [forks-6](forks-6.md) | fixed | a paused primary woke, and a revoked token deleted masters | `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served` | |
| [forks-8](forks-8.md) | fixed | after a failover's own catch-up, a restore of the last backup needed a scan | `a_row_that_one_catch_up_has_missed_costs_the_next_no_scan` | |
| [forks-9](forks-9.md) | fixed | a paused primary woke, and confirmed settings and a retirement were undone | `a_stale_switch_undoes_no_setting_however_many_nodes_have_heard_of_it` | |
| [crypt-8](crypt-8.md) | fixed | a catch-up gave a sound blob the remains of a stale ledger's upload | `the_remains_of_a_stale_upload_never_replace_a_blobs_copy` | |
| [crypt-9](crypt-9.md) | fixed | a catch-up did the same to a blob that was sent to both copies of the ledger | `the_remains_of_a_stale_upload_never_replace_a_blobs_copy` | |
| [r3-history-1](r3-history-1.md) | fixed | a listing showed files that the failover then lost | `no_answer_shows_an_edit_that_the_nodes_can_not_store_unless_they_are_full` | |
| [r3-history-2](r3-history-2.md) | fixed | a catch-up carried out an old DELETE, and no follower of the events was told | `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served` | |
| [r3-history-3](r3-history-3.md) | fixed | a put that got 503 blocked a rebuild days later, and replaced a master with nothing | `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served` | |
| [r3-history-4](r3-history-4.md) | fixed | one node that came back two minutes after a failover stopped the whole cluster | `a_mark_from_below_an_attested_commit_needs_no_operator` | |
| [r3-history-5](r3-history-5.md) | fixed | a catch-up made a token an admin, after its role was set back with exit 0 | `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served` | |
| [r3-history-6](r3-history-6.md) | fixed | after a failover without one node, the last backup took a scan | `a_row_that_one_catch_up_has_missed_costs_the_next_no_scan` | |
| [r3-restore-4](r3-restore-4.md) | fixed | a ledger that was lost again just after a catch-up needed a scan | `a_ledger_that_is_lost_just_after_a_catch_up_can_catch_up_again` | |
| [outside-5](outside-5.md), outside-16 | fixed | A lifecycle rule that had lost its filter emptied the bucket | `test_a_rule_that_has_lost_a_part_is_refused_or_removes_no_more` | a rule needs a filter, as in S3 |
| [suspect-10](suspect-10.md) | fixed | A rule that an earlier release had misread went on removing versions | `a_rule_is_doubted_if_a_lost_filter_or_a_cut_number_would_remove_more` | the upgrade disables most rules once |
| [rights-5](rights-5.md) | fixed | A revoked link still overwrote or deleted a master | `the_ledger_refuses_just_the_edits_whose_credentials_have_ended` | an upload that waits past its token's expiry is refused |
| [rights-8](rights-8.md) | fixed | Behind a load balancer, a token with `--from` worked from any network | `test_a_trusted_proxy_that_names_nobody_is_in_no_network` | such a request has no address on record |
| [limits-7](limits-7.md) | fixed | Once the list of tokens had been full, no right could be taken away | `a_full_list_takes_every_edit_that_takes_a_right_away_and_no_other` | a view may be 4 MB larger |
| [r3-outside-9](r3-outside-9.md) | fixed | An ID token was taken before it was valid | `test_other_issuers_claims_are_taken_once_the_proof_is_valid_and_for_this_client` | |
| [r3-outside-7](r3-outside-7.md), r3-outside-8 | fixed | Some issuers could sign nobody in | `test_other_issuers_claims_are_taken_once_the_proof_is_valid_and_for_this_client` | |
| [r3-outside-6](r3-outside-6.md) | fixed | AWS's SDK for JavaScript couldn't trade an ID token | `test_sts_is_served_with_a_trailing_slash_too` | |
| [r3-page-1](r3-page-1.md) | fixed | The editors' page overwrote a file unasked, after its uploader had gained rights | `a_token_that_gains_the_right_to_overwrite_replaces_nothing_unasked` | an uploader who can't read is told that a delivered file is already there |
| [stale-removal](stale-removal.md) | fixed | A start that could read neither its index nor a record deleted a file that it needed | `a_file_outlasts_a_removal_that_is_older_than_it` | some space comes back later after a lost index |
| [editor-10](editor-10.md) | fixed | An old `rclone crypt` took a lost object for an empty folder | `a_lost_object_passes_for_no_empty_folder_under_another_name` | it gets 503 for an empty folder beside a lost object |
| [ruin-4](ruin-4.md) | fixed | Flash that had lost its log and its slice files never healed if it was over half full | `flash_whose_log_and_entries_are_both_ruined_heals_after_the_wait` | it heals only after `--delete-after` |
| [recovery-2i](recovery-2i.md) | fixed | A rehearsed rebuild spoke for old disks in the 101st change after it | `a_rehearsed_rebuild_speaks_for_no_old_disk_once_the_real_ledger_has_its_epoch` | – |
| [mark-1b](mark-1.md) | fixed | A node took a mark from before a rebuild until its first heartbeat was answered | `a_mark_from_before_a_rebuild_is_refused_before_the_first_heartbeat_too` | – |
| [s3-clients](s3-clients.md) | fixed | Sound S3 requests were refused, so s3fs's `cp -p` emptied a master and `mc mirror -a` copied nothing | `s3fs_keeps_a_tree` | – |
| [manual-5](manual-5.md) | fixed | A rebuild gave a blob a rotten copy, and let the sound one expire | `of_two_copies_a_blob_gets_one_that_can_be_read` | a rebuild reads duplicated content |
| [seventh-1](seventh-1.md) | fixed | A rebuild said that a node stays, and retired it | `also_once_the_ledger_has_that_guess_and_whatever_the_list` | one more field of progress |
| [keeper-2](keeper-2.md) | fixed | A passing read fault in a rebuild's scan gave a blob its rotten copy | `but_it_does_if_only_the_manifest_of_that_copy_can_be_read` | a few stripes are read back |
| [keeper-5](keeper-5.md) | fixed | Nodes of a2d5058f were not refused, and a rebuild then took rotten copies | `versions_6_and_7_are_refused_at_either_end` | wire version 8 |
| [third-2](third-2.md), third-5 | fixed | A rebuild chose blindly between copies on returning disks, and stopped at a rotten last stripe that had a sound copy | `a_copy_that_can_be_read_is_chosen_though_no_shard_of_it_counts` | some refusals come after the scan |
| [manual-3](manual-3.md), manual-4 | fixed | What a rebuild had missed was deleted, or offered for unplugging, before the time that it printed | `a_held_blob_is_missed_whatever_the_memos_say_and_is_never_denied` | garbage can stay for a week after a rebuild that lacks something |
| [heal-1](heal-1.md) | fixed | One rack's outage put over 2f shards in another | `with_one_rack_too_few_a_large_one_gets_little_more_than_the_others` | small racks fill sooner; a plan may take more tries |
| [heal-2](heal-2.md) | fixed | A new volume put racks over f while one was in maintenance | `a_new_volume_waits_for_a_rack_that_is_in_maintenance` | the volume comes a change later |
| [clients-1](clients-1.md), [clients-2](clients-2.md) | fixed | A request that had been retried took effect again, over a newer master | `writers_that_retry_are_linearizable_by_their_calls` | up to three rows an edit; a request more for a command; 503 for a slow write of a busy key |
| [words-1](words-1.md) | fixed | Blobs on dead disks passed for saved | `what_lies_on_disks_that_fail_every_read_does_not_pass_for_saved` | a field; 503 for `HEAD` just after a rebuild |
| [core-2](core-2.md), [words-2](words-2.md) | fixed | A fresh copy was dropped for one with no margin | `beyond_f_no_upload_is_confirmed_on_a_copy_that_is_not_safe` | beyond f, a round for each upload |
| [weak-parts](weak-parts.md) | fixed | Beyond f, a list of parts denied some that the cluster had | `beyond_f_no_upload_is_confirmed_on_a_copy_that_is_not_safe` | `put` then sends all parts again |
| [slow-marks](slow-marks.md) | fixed | On slow disks edits were refused, with no node failed | `syncs_that_take_seconds_get_no_gateways_edit_refused` | on very slow disks certificates wait longer |
| [keys-1](keys-1.md) | fixed | A new call with an earlier one's invocation ID got 200, and was not carried out | `test_a_new_call_with_an_old_id_is_carried_out` | a proxy's duplicate gets 503 |
| [keys-2](keys-2.md) | fixed | A put that rclone had retried replaced a later master | `test_a_try_does_not_follow_its_retry_under_another_id` | a row for each S3 edit |
| [keys-3](keys-3.md) | fixed | A copy that MinIO's SDK had retried was made again, from a newer source | `test_a_copy_does_not_follow_its_retry_from_a_newer_source` | none |
| [keys-4](keys-4.md) | fixed | The first try of an `UploadPartCopy` took effect again | `test_a_copy_does_not_follow_its_retry_from_a_newer_source` | a field in `AddPart` |
| [keys-5](keys-5.md) | fixed | Behind nginx, `aws s3 sync` skipped a file that had changed during its upload | `test_a_put_is_dated_by_its_signature_only_if_a_proxy_may_have_buffered_it` | a slow clock dates objects early |
| [keys-6](keys-6.md) | fixed | A paused gateway undid an edit that came just after a coordinator's restart | `an_outage_counts_for_a_second_though_its_coordinator_has_restarted` | none |
| [keys-7](keys-7.md) | fixed | A completion that had been in a paused gateway for an hour replaced a master | `a_completion_may_outlast_the_notes_only_by_work` | a long completion that is paused begins again |
| [keys-8](keys-8.md) | fixed | A slow clock got an SDK's completion refused | `test_a_slow_clock_with_no_id_writes_what_others_have_written` | none |
| [keys-9](keys-9.md) | fixed | After PostgreSQL's clock had stepped back, a held-up command passed later edits | `nor_does_it_when_the_servers_clock_steps_back_or_coordinators_wait_for_the_lock` | none |
| [keys-11](keys-11.md) | fixed | Two short outages of a gateway's link let an old put pass | `what_may_have_lain_in_a_socket_is_no_sign_of_its_client` | a put that a gateway reads slowly may be overtaken |
| [keys-12](keys-12.md) | fixed | A gateway that was paused before it had heard the ledger's time took what had waited for fresh | `a_gateway_that_had_heard_nothing_before_a_pause_takes_nothing_for_fresh` | none |
| [gate-1](gate-1.md) | fixed | The completion of an upload that was run again replaced a later master | `test_a_completion_does_not_follow_that_of_a_second_run` | a row for each completion |
| [gate-2](gate-2.md) | fixed | Behind nginx, one call of boto3 took effect twice | `test_one_that_may_be_a_proxys_copy_of_a_try_is_neither_told_a_lie_nor_done_twice` | such a call fails |
| [gate-3](gate-3.md) | fixed | A slow client's clock made other syncs skip its objects | `test_a_put_is_dated_by_its_signature_only_if_a_proxy_may_have_buffered_it` | none |
| [gate-4](gate-4.md) | fixed | The retry of a call with an ID and no number took effect again | `test_tries_with_no_number_take_effect_once` | none |
| [gate-5](gate-5.md) | fixed | A put whose body trickled followed its retry and a master | `test_a_put_whose_body_trickles_does_not_follow_its_retry` | a 503 for the slower of two like puts |
| [gate-6](gate-6.md) | fixed | A batch delete with an old ID spared keys, and said that they were deleted | `test_one_that_may_be_a_proxys_copy_of_a_try_is_neither_told_a_lie_nor_done_twice` | none |
| [gate-7](gate-7.md) | fixed | A copy whose retry was refused was carried out later | `test_nor_does_a_copy_follow_a_retry_that_was_refused` | a transaction for a refused copy |
| [gate-9](gate-9.md) | fixed | After its clock was set back, an SDK's first try took effect again | `test_a_try_whose_number_and_date_disagree_is_refused` | 503s for a reused ID |
| [gate-10](gate-10.md) | fixed | A new call's third try got an old call's outcome | `test_a_try_whose_number_and_date_disagree_is_refused` | none |
| [gate-11](gate-11.md) | fixed | A put that `rclone crypt` had retried replaced a later master | `test_a_try_does_not_follow_a_retry_that_was_encrypted_anew` | 503s for a slow clock that shares a token |
| [twice-1](twice-1.md) | fixed | One call of AWS's CRT client took effect twice | `test_so_do_those_of_the_crt_which_are_all_the_first` | none |
| [twice-2](twice-2.md) | fixed | A refused request let a held-up one undo a master | `test_a_refused_request_lets_no_late_one_pass` | none |
| [tries-1](tries-1.md) | fixed | A held-up `UploadPartCopy` replaced a later copy of another range | `test_nor_does_a_parts_copy_follow_that_of_another_range` | none |
| [tries-2](tries-2.md), tools-8 | fixed | A new call with an old ID got 200, and was not carried out | `test_tries_with_no_number_take_effect_once` | such a call may fail, though it has taken effect |
| [tries-3](tries-3.md) | fixed | A held-up try passed for timely after an outage of the ledger | `a_try_does_not_follow_its_retry_across_an_outage_or_a_rebuild` | see tries-7 |
| [tries-7](tries-7.md) | fixed | One coordinator's wrong clock had plain S3 requests refused | `a_try_is_late_by_the_clusters_date_and_not_by_one_coordinators` | a field |
| [fourth-1](fourth-1.md) to 4 | fixed | Four more ways in which MinIO's tries were misjudged | `a_try_that_is_slow_to_come_follows_no_other_tokens_edit_of_its_date` | a field |
| [fourth-6](fourth-6.md) | fixed | rclone took a lost object for the folder of its name | `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object` | that folder gets 503 |
| [stall-1](stall-1.md) | fixed | After a stall of the ledger, a delete removed a master that came 9 s later | `no_deletion_that_has_waited_through_a_stall_of_the_ledger_follows_a_later_master` | one more row for an edit just after a stall |
| [tools-1](tools-1.md) | fixed | Of two overlapping syncs the slower left the old file under the newer one's date | `OverlappingUploads` | a field in each object |
| [stall-2](stall-2.md) | fixed | A delete in a paused machine that had its coordinator too removed a later master | `the_nodes_show_a_pause_that_the_ledger_and_a_coordinator_have_shared` | |
| [stall-3](stall-3.md) | fixed | So did one in a machine that had the ledger's database too | `scripts/repros stall-3` | |
| [stall-4](stall-4.md) | fixed | An edit's leeway reached across a pause that two gateways had shared with the ledger | `no_leeway_reaches_across_a_pause_that_two_gateways_have_shared_with_the_ledger` | nine small calls for bytes that are uploaded twice in 2 s |
| [slots-1](slots-1.md) | fixed | Reads of a lost blob held up those of sound ones | `scripts/repros slots-1` | |
| [slots-2](slots-2.md) | fixed | Steady slow readers held up small reads | `scripts/repros slots-2` | |
| [sixth-6](sixth-6.md) | fixed | 2 s of lost packets failed `/readyz` on every gateway | `a_slow_answer_is_no_pause_and_hides_none` | |
| [fourth-7](fourth-7.md) | fixed | After a gateway's pause a fresh edit got a needless 503 | `a_gateway_that_was_paused_is_ready_only_once_it_takes_new_edits_for_new` | for 3 s it still may, and `/readyz` fails |
| [late-2](late-1.md) to 4 | fixed | Two more ways for a first try to undo a master, and a swapped card in a device | `an_old_try_is_late_whichever_like_retry_has_been_noted` | late-1 is wider |
| [editor-5](editor-5.md) | fixed | A connection that was queued through two pauses passed for newer than the first | `one_that_is_queued_through_two_pauses_is_no_newer_than_the_first` | its first edit gets 503 |
| [editor-1](editor-1.md) | fixed | `put` of a card that was pulled exited with 0 | `put_and_get_believe_neither_dates_nor_their_temporary_files` | none |
| [editor-2](editor-2.md) | fixed | On exFAT `put` said that unchanged files had changed | `a_files_number_is_no_part_of_its_stamp_on_a_cameras_card` | there it goes by sizes, dates and bytes |
| [editor-3](editor-3.md) | fixed | `put -r` took an unmounted share for unchanged | `put_fails_if_a_file_has_gone_before_its_last_look` | it fails if a file is removed |
| [editor-4](editor-4.md) | fixed | A second `--config` was ignored | `rm_of_one_holders_hold_drops_no_other_whatever_a_file_of_settings_says` | none |
| [editor-7](editor-7.md) | fixed | MinIO's first try deleted a master, if it had waited for the ledger | `nor_does_one_that_has_then_waited_for_the_ledger` | none |
| [editor-8](editor-8.md) | fixed | One wrong machine made MinIO's second put fail | `gateways_share_a_date_though_one_is_on_a_coordinators_wrong_machine` | none |
| [editor-9](editor-9.md) | fixed | A like retry displaced the signature that kept a first try out | `an_old_try_is_late_whichever_like_retry_has_been_noted` | more 503s for a slow clock on a busy key |
| [tries-8](tries-8.md) | fixed | After a rebuild one slow machine let a held-up delete pass | `a_copy_that_comes_after_a_rebuild_is_refused` | fourth-3b is wider |
| [cli-18](cli-18.md) to 22, editor-6 | fixed | Five ways in which a command's success could mislead | `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out` | those now fail |
| [tries-4](tries-4.md) | fixed | A held-up try followed its retry across a rebuild | `a_try_does_not_follow_its_retry_across_an_outage_or_a_rebuild` | after a rebuild a slow clock gets 503 for as long as it is slow by |
| [tries-5](tries-5.md) | fixed | A held-up try followed a retry that had other metadata, or other keys | `test_nor_one_that_has_other_metadata` | a row for each key of a batch delete; gate-11's 503 is wider |
| [tries-6](tries-6.md) | fixed | The retry of a part was confirmed on its first try's copy | `a_parts_retry_takes_the_place_of_a_copy_that_may_be_lost` | none |
| [cli-16](cli-16.md), tools-9 | fixed | `stat` and `fixity` showed a lost blob as any other | `a_blob_that_status_names_as_lost_does_not_pass_for_saved` | beyond f a report may get 503 |
| [cli-17](cli-17.md) | fixed | A command took a cache's old 404 for a gateway's | `nor_can_a_cache_that_has_kept_the_answer_to_somebody_elses_request` | a proxy must pass `Shardtide-Echo` on |
| [access-12](access-12.md) | fixed | The end of a password could be quoted in an error | `no_error_quotes_the_end_of_a_password` | none |
| [keys-13](keys-13.md) | fixed | One machine's fast clock made `aws s3 sync` skip a changed file | `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry` | none |
| [tools-2](tools-2.md) | fixed | `put -r card-a card-b` exited with 0 without card-b | `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out` | none |
| [tools-3](tools-3.md) | fixed | MinIO's first try followed its retry and a master, within 2 s of that retry | `test_nor_does_one_that_comes_just_after_a_retry_with_its_own_signature` | none, since order-2 |
| [tools-4](tools-4.md) | fixed | Behind HAProxy, a refused put spoiled the next request of Debian's rclone | `whoever_asks_to_continue_is_told_to_or_is_told_that_the_connection_ends` | keys-10 is left for older Go clients |
| [tools-5](tools-5.md) | fixed | A lost object's false size had rclone overwrite the last good copy | `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object` | only a rescue lists a page with a lost object |
| [tools-6](tools-6.md) | fixed while a gateway answers | `s5cmd sync --delete` deleted its copies whenever a listing failed | `it_keeps_its_copies_while_listings_fail_and_then_goes_on` | s5cmd waits out an outage in silence |
| [public-12](public-12.md) | fixed | A rule for `1,000` days removed versions after one | `every_number_boolean_and_date_is_read_whole` | every document passes `s3s` twice |
| [tools-7](tools-7.md) | fixed | A small put that had waited in a paused gateway was dated by the waking | `a_put_that_has_waited_in_a_paused_gateway_is_dated_by_its_signature` | just after a pause a slow client's clock dates its objects |
| [tools-10](tools-10.md) | fixed | An upload by a presigned link was dated by the slower of two servers | `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry` | none |
| [tools-12](tools-12.md) | fixed | A connection that was accepted 3 to 8 s after a pause passed for fresh | `so_is_a_connection_that_is_accepted_later_from_a_queue_that_has_not_been_empty` | none |
| [order-1](order-1.md) | fixed | After a rebuild one coordinator's clock decided what was late | `a_signature_is_as_old_as_its_gateway_says_whatever_the_coordinators_clock` | none |
| [order-2](order-2.md) | fixed | A client whose clock was slow could not make one request twice in a second | `test_but_a_slow_clock_can_make_one_request_twice_in_a_second` | none |
| [order-3](order-3.md) | fixed | With a slow coordinator MinIO's first try still deleted a master | `a_signature_is_as_old_as_its_gateway_says_whatever_the_coordinators_clock` | none |
| [order-4](order-4.md) | fixed | The nodes' clocks outvoted a gateway and a coordinator that agreed | `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry` | keys-13 is left for presigned links |
| [order-5](order-5.md) | fixed | The token for a rescue could not be made while nodes were away | `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object` | none |
| [order-7](order-7.md) | fixed | A `CreateBucket` that changed nothing locked a slower machine's rclone out of the bucket | `test_and_is_told_that_a_bucket_exists_whoever_has_asked_for_it` | none |
| [order-8](order-8.md) | fixed | rclone took a lost object for an empty folder, and deleted the last good copy | `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object` | none |
| [twice-3](twice-3.md) | fixed | A held-up copy followed its retry and a later copy | `test_nor_does_a_copy_with_other_metadata` | none |
| [twice-5](twice-5.md) | fixed | New nodes at dead ones' addresses would make a gateway ready | `a_probe_counts_against_its_node_if_it_fails_and_not_if_it_is_late` | none |
| [retry-1](retry-1.md) | fixed | A body that was read late made its request pass for new | `nor_with_a_body_that_it_reads_long_after_it_has_woken` | see [clients-1](clients-1.md) |
| [retry-2](retry-2.md) | fixed | A copy that had been refused for its source was made later | `test_a_copy_whose_source_has_changed_between_its_tries_is_as_its_client_was_told` | see [clients-1](clients-1.md) |
| [retry-3](retry-3.md) | fixed | One coordinator's fast clock dated a key in the future | `an_outvoted_clock_is_named_and_changes_nothing` | see [outside-4](outside-4.md) |
| [retry-4](retry-4.md) | fixed | Parts were denied while disks failed their reads for a while | `what_lies_on_disks_that_fail_every_read_does_not_pass_for_saved` | see [words-1](words-1.md) |
| [retry-5](retry-5.md) | fixed | A cut before the gateway delivered a write that had been retried | `test_a_try_with_no_id_does_not_follow_its_retry_whatever_its_clients_clock` | see [clients-1](clients-1.md) |
| [retry-6](retry-6.md) | fixed | A late advance began a second change | `nor_does_it_begin_a_change_that_was_asked_for_with_no_epoch` | see [clients-1](clients-1.md) |
| [retry-7](retry-7.md) | fixed | A key's only writer got 503s after its gateway left a coordinator | `leaving_a_coordinator_that_has_lost_the_ledger_is_no_pause` | see [clients-1](clients-1.md) |
| [detour-1](detour-1.md) | fixed | A long upload lowered the date by which late requests are judged | `test_nor_after_an_upload_that_was_signed_before_it_and_has_ended_since` | see [clients-1](clients-1.md) |
| [detour-2](detour-2.md) | fixed | A slow clock locked a client out of what others had written | `test_a_slow_clock_with_no_id_writes_what_others_have_written` | see [detour-3](detour-3.md) |
| [detour-3](detour-3.md) | fixed | A fast clock let a request that was held up pass its retry | `test_a_try_with_no_id_does_not_follow_its_retry_whatever_its_clients_clock` | a row an S3 edit with no ID; 503 for the same request from a slower clock with the same token |
| [detour-4](detour-4.md) | fixed | An upload that stalled was overtaken by its writer's own earlier edit | `scripts/repros detour-4` | see [clients-1](clients-1.md) |
| [heal-8](heal-8.md) | fixed | `put` exited with 3 if its upload expired under a part | `an_upload_does_not_expire_under_a_part_that_has_just_begun` | see [clients-5](clients-5.md) |
| [leads-7](leads-7.md) | fixed | An upload was certified though its disks were known to be gone | `an_upload_has_to_be_checked_again_if_the_fleet_fell_beyond_f_while_its_call_waited` | a field |
| [clients-9](clients-9.md) | fixed | A refused `DeleteBucket` had aborted uploads | `a_buckets_uploads_are_abandoned_a_page_at_a_time` | none |
| [slivers-1](slivers-1.md) | fixed | Zeros left in the page cache had sound slivers forgotten | `zeros_that_stay_in_the_cache_have_nothing_doubted_and_nothing_set_aside` | a field in the log and the index |
| [remnant-1](remnant-1.md) | fixed | A punched-out entry kept a few blocks of a flash node's log set aside | `an_unreadable_entry_keeps_the_log_set_aside_but_a_punched_one_does_not` | none |
| [blank-1](blank-1.md) | fixed | Zeros in a hard disk's log kept its node out of a rebuild, long after they had expired | `zeros_that_were_freed_do_not_come_back_with_a_restart` | a hole in one segment |
| [detour-5](detour-5.md) | fixed | A previous holder that came and went made a change late | `one_timeout_does_not_make_the_next_pass_wait_for_a_node_that_has_failed` | one more hurried pass |
| [disks-3](disks-3.md) | fixed | A start punched out records for such zeros | `nor_if_they_meet_a_start_or_outlast_one` | torn writes keep their space for `--delete-after` |
| [slivers-2](slivers-2.md) | fixed | The file system's own errors passed for missing files | `a_disk_that_gives_zeros_for_its_identity_does_not_answer` | none |
| [sweep-4](sweep-4.md) | fixed | A full hard disk deleted sound slice files that a start had set aside | `a_file_does_not_expire_while_its_record_is_waiting_for_room` | none |
| [aside-1](aside-1.md) | fixed | A node that had lost its log and its checkpoints punched holes in slivers that it had just healed | `healing_frees_nothing_of_a_new_log_on_the_word_of_old_entries` | none |
| [reap-1](reap-1.md), manual-8 | fixed | A node that was stopped while it timed its disk counted as missing in a rebuild | `a_stop_while_the_disk_is_timed_or_checked_leaves_no_store_salvaging` | a block in each commit |
| [atime](atime.md) | fixed | Reading while the disk gave zeros had ext4 destroy other files' inodes | `a_read_leaves_the_files_inode_alone` | none |
| [ruin-1](ruin-1.md) | fixed | A node hung when an identity file that was set aside could be read again | `identity_files_that_made_no_sense_at_a_start_are_taken_in_once_they_do` | none |
| [ruin-2](ruin-2.md) | fixed | A segment's number could still come again, and the node then punched holes in sound slivers | `nor_if_the_index_is_lost_only_after_that_number_has_come_again` | a field in the index |
| [ruin-3](ruin-3.md) | fixed | One node's identity that came back after a rebuild had the new ledger refused | `marks_that_were_set_aside_do_not_come_back_after_a_rebuild` | none |
| [ruin-3b](ruin-3b.md) | fixed | A copy of a disk from before its identity rotted stopped a rebuilt ledger | `a_copy_from_before_an_identity_rotted_does_not_stop_the_rebuilt_ledger` | none |
| [ruin-6](ruin-6.md) | fixed | A long lie about the log and the entries destroyed sound slivers on every node | `a_lie_about_the_log_and_the_entries_that_outlasts_the_wait_costs_no_sliver` | ruin-4 is open |
| [ruin-5](ruin-5.md) | fixed | The acknowledgements of a node that was started while retired never lapsed | `a_node_whose_retirement_is_undone_is_not_disowned_by_a_coordinator_that_is_behind` | none |
| [filler-1](filler-1.md) | fixed | One stale read at a start destroyed acknowledged slivers | `a_start_that_reads_a_filler_where_a_record_is_by_now_frees_nothing` | a restart sets a stale end aside |
| [filler-2](filler-2.md) | fixed | After a rehearsed rebuild, identity files that were set aside were dropped | `an_identity_file_is_not_outdated_by_a_rebuild_that_it_notes_itself` | none |
| [identity-1](identity-1.md) | fixed | Identity files that made no sense at a start were written over, so a ledger that had gone back passed for sound | `identity_files_that_made_no_sense_at_a_start_are_taken_in_once_they_do` | a few blocks |
| [aside-2](aside-2.md) | fixed | A hard disk whose slice files had rotted beside a sound index filled up, and never healed | `also_if_its_index_is_sound` | it heals a volume at a time |
| [aside-3](aside-3.md) | fixed | Flash whose log was garbage kept that space, and never healed if it was three quarters full | `flash_whose_log_is_garbage_takes_replacements_without_room_for_both` | a read for each such record |
| [fill-1](fill-1.md) | fixed | Flash that was 72% full of small blobs showed 23% | `a_disk_of_small_slivers_is_as_full_as_its_file_system_says` | a `stat` of each file |
| [fill-3](fill-3.md) | fixed | On very small hard disks `fill` jumped, and uploads were refused again after deletions | `garbage_that_a_full_disk_has_yet_to_free_does_not_count_as_stored` | – |
| [turns-1](turns-1.md) | fixed | Rot that only a leaver met named no lease | `rot_that_only_a_leaver_meets_is_followed_up` | it raises the bound, as a holder's does |
| [fill-2](fill-2.md) | fixed | A hard disk that was little larger than its log was fuller than it showed | `so_is_a_hard_disk_that_is_little_larger_than_its_log` | smaller segments on a hard disk of under 9 GB |
| [last-1](last-1.md) | fixed | A node wrote over the edits that it couldn't read | `no_page_is_written_over_because_it_could_not_be_read` | a sync for each 64 KB of edits |
| [doubt-1](doubt-1.md) | fixed | A rebuild took what the nodes couldn't read for absent | `a_store_that_cannot_read_what_it_has_set_aside_is_still_salvaging` | a zeroed log counts against f in a rebuild |
| [last-2](last-2.md) | fixed | A rebuild took garbage for absent slivers and edits | `nodes_that_can_not_give_the_last_rows_that_they_have_stored_count_as_missing` | a field in the identity; a sync for each edit |
| [again-1](again-1.md) | fixed | A rebuild that resumed kept what it had learned while the nodes couldn't read | `nodes_that_can_not_give_the_last_rows_that_they_have_stored_count_as_missing` | it starts over once a node has finished salvaging |
| [again-2](again-2.md) | fixed | Nodes that retired under 6b9345b got shards again in a rebuild | `with_no_memos_the_operator_must_say_which_of_two_holders_had_retired` | a flag |
| [manual-1](manual-1.md) | fixed | Trying a backup beside the cluster condemned the live ledger | `a_backup_that_is_tried_beside_the_cluster_does_not_condemn_its_ledger` | none |
| [manual-2](manual-2.md) | fixed | With no backup, a rebuild replayed old edits whose undoing had expired | `with_no_backup_no_row_is_replayed_whose_undoing_may_have_expired` | none |
| [manual-6](manual-6.md) | fixed | An interrupted rebuild went on without edits that could be read again | `a_run_that_was_killed_goes_on_with_the_edits_that_can_be_read_again_and_every_token` | it collects them again |
| [mark-1](mark-1.md) | fixed | A gateway that had been paused through a rebuild stopped the new ledger | `scripts/repros mark-1` | – |
| [manual-7](manual-7.md) | fixed | A rebuild that started over had dropped the backup's tokens | the same | none |
| [third-1](third-1.md) | fixed | A later rebuild ended the week that an earlier one had promised | `what_one_rebuild_may_have_missed_is_spared_however_far_off_and_by_the_next_too` | the week begins anew |
| [third-3](third-3.md) | fixed | A rebuild that saw nothing spared too little, and leased the same numbers again | `what_one_rebuild_may_have_missed_is_spared_however_far_off_and_by_the_next_too` | it skips 1.6 million blocks |
| [third-4](third-4.md) | fixed | Nodes that were dead when they retired got shards, if the backup no longer had them | `nor_does_a_dead_one_that_the_backup_has_gone_on_without_get_any` | a node that was only left out may need `retire --undo` |
| [third-6](third-6.md) | fixed | A repair rate that had once been right kept every coordinator down | `a_coordinators_file_undoes_no_command_and_gets_a_warning_that_names_one` | none: [only the ledger](../settings.md) has settings now |
| [third-6b](third-6b.md) | fixed | Once a command had changed the repair rate, any other in a coordinator's file only warned | `a_coordinators_file_undoes_no_command_and_gets_a_warning_that_names_one` | none: [only the ledger](../settings.md) has settings now |
| [third-7](third-7.md) | fixed | An upgrade undid the repair rate of a ledger that had once been rebuilt | `a_coordinators_file_undoes_no_command_and_gets_a_warning_that_names_one` | none: [only the ledger](../settings.md) has settings now |
| [fourth-5](fourth-5.md) | fixed | Expired edits were replayed if the oldest row that was left had no edit | `with_no_backup_no_row_is_replayed_whose_undoing_may_have_expired` | none |
| [fourth-5b, keeper-6](fourth-5b.md) | fixed | So they were if it listed tokens, or if nothing had been edited for a month | `rows_before_a_gap_expire_in_a_quiet_cluster_too` | a field in each row |
| [fifth-1, 2](fifth-1.md) | fixed | A rebuild took leavers for room, and overruled `--retired none` | `nodes_that_are_leaving_do_not_count_among_the_others` | a wrong `none` is believed |
| [fifth-3, 4](fifth-3.md) | fixed | After a rebuild a second coordinator's repair rate was refused, and a refused one's was taken | `commands_outlast_a_rebuild_from_an_older_backup_or_from_none` | none: [only the ledger](../settings.md) has settings now |
| [sixth-1, 4](sixth-1.md) | fixed | After a rebuild a coordinator's file undid a later `repair-rate`, and a resumed run overruled `--retired none` | `commands_outlast_a_rebuild_from_an_older_backup_or_from_none` | none: [only the ledger](../settings.md) has settings now |
| [sixth-2](sixth-2.md) | fixed | After an upgrade, a coordinator whose repair rate was right was refused | `a_coordinators_file_undoes_no_command_and_gets_a_warning_that_names_one` | a file that disagrees only warns |
| [sixth-5b](sixth-5b.md) | fixed | A rebuild lost a commanded repair rate, and a file's only warned | `commands_outlast_a_rebuild_from_an_older_backup_or_from_none` | a command waits for the nodes |
| [seventh-2](seventh-2.md) | fixed | After a rebuild with no backup, a file undid `repair-rate auto` | `commands_outlast_a_rebuild_from_an_older_backup_or_from_none` | none |
| [eighth-1, sixth-4](eighth-1.md) | fixed | A resumed rebuild retired guessed nodes unnamed, or against `--retired none` | `also_once_the_ledger_has_that_guess_and_whatever_the_list` | one more field of progress |
| [keeper-1](keeper-1.md) | fixed | A rebuild that resumed without a retired node replayed its expired edits | `a_run_that_resumes_replays_no_row_that_it_has_not_judged` | it may read the record twice |
| [keeper-3](keeper-3.md) | fixed | A rebuild deleted at once what it gave up, under a number that two rebuilds had leased | `a_rebuild_that_may_lack_a_blob_deletes_no_stray` | a copy of each such stripe |
| [fourth-8, keeper-4](fourth-8.md) | fixed | A second rebuild from a later backup retired the nodes that had turned up, and filled the rest | `the_operator_is_asked_if_most_nodes_may_have_retired_or_the_others_would_be_full` | it asks for `--retired` |
| [twice-4](twice-4.md) | fixed | A node that was dead when it retired took the place of the live one of its name, or got shards again | `two_directories_of_one_name_are_both_read_and_the_operator_says_which_stays` | a field in `Row`; sometimes a flag |
| [again-4](again-4.md) | fixed | One stale node made an unanswered hold count again in a rebuild | `a_hold_is_made_though_no_node_has_vouched_for_the_ledger` | none |
| [again-5](again-5.md) | fixed | A retired directory that was listed first took the place of the live node of its name | `but_not_one_that_has_retired_and_left_its_name_to_another` | none |
| [upgrading-1](upgrading-1.md) | fixed | A rebuild left out, as deleted, blobs that an earlier one had given up | `a_blob_that_a_rebuild_could_not_find_does_not_pass_for_deleted_in_the_next` | tombstones from before the upgrade are not believed |
| [upgrading-11](upgrading-11.md) | fixed | After a rebuild with one stale node, deleted space didn't come back for a week | `a_stripe_that_is_deleted_beside_a_fragment_is_not_spared_with_it` | some memory; a restart forgets it |
| [upgrading-4](upgrading-4.md) | fixed | A backup from before the record, on which an old coordinator had run, hid its gap | `a_backup_from_before_the_record_is_a_gap_whatever_its_commit_number` | none |
| [upgrading-5](upgrading-5.md) | fixed | With no backup, `status` offered the nodes that keep a rebuild's fragments for unplugging | `no_node_is_offered_for_unplugging_while_it_may_keep_fragments_of_a_lost_blob` | after such a rebuild no node is offered until `--abandon-after` has passed |
| [upgrading-8](upgrading-8.md) | fixed | A rebuild that said "nothing was changed" had migrated the ledger | `a_ledger_is_migrated_only_once_the_nodes_have_answered_and_then_it_says_so` | none |
| [upgrading-9](upgrading-9.md) | fixed | Nodes that had retired under an earlier version got shards again in a rebuild | `nor_with_one_that_retired_before_memos_said_so` | a node that was only waiting for its first shards then needs `retire --undo` |
| [upgrading-7](upgrading-7.md) | fixed | A second rebuild, from a better backup, dropped tokens that worked | `a_token_that_was_made_after_one_rebuilds_gap_outlasts_the_next_from_a_better_backup` | none |
| [upgrading-3](upgrading-3.md) | fixed | After a gap in the edits a rebuild calls deleted blobs lost, and says that it may | `a_backup_that_is_too_old_loses_no_edit_and_has_no_deleted_blob_called_lost` | no rebuild can tell them apart |
| [revive-4](revive-4.md) | fixed | If disks that a rebuild gave up turned up after new uploads, a second rebuild had to give up either the old blobs or the new | `two_directories_of_one_name_are_both_read_and_the_operator_says_which_stays` | the rebuild copies those stripes itself |
| [revive-6](revive-6.md) | fixed | A hold that got 503 on a restored ledger made a healthy fleet's rebuild need `--abandon-blobs` | `a_hold_that_was_never_answered_does_not_have_a_deleted_blob_missed` | a field in the record |
| [doubt-5](doubt-5.md) | fixed | A relative `--data-dir` hid a late mount | `a_data_directory_is_looked_for_from_the_root_as_the_next_start_would` | none |
| [leads-1](leads-1.md) | fixed | An empty identity file answered for a dead disk | `an_empty_identity_file_does_not_answer_for_a_disk` | none |
| [slivers-3](slivers-3.md) | fixed | A dead disk answered from the cache, so errors counted as damage | `reads_that_lie_for_a_while_cost_a_running_store_no_sliver` | a system call for each direct read |
| [fleet-1](fleet-1.md) | fixed | Uploads were certified into bare mount points | `the_fleets_script_waits_for_a_disk_that_it_has_had` | two `stat` calls a put; a file of notes |
| [slivers-4](slivers-4.md), disks-4 | fixed | Rot in the log's records passed every change | `what_has_been_read_back_needs_no_rotten_block_after_a_restart` | each change reads what a start does |
| [disks-8](disks-8.md) | fixed | Rot in a trailer passed every change | `a_lost_index_costs_no_sliver_of_a_file_whose_last_trailer_has_rotted` | a seek for each file in each change |
| [disks-2](disks-2.md) | fixed | Without an index, a dead file displaced its successor | `a_file_that_could_not_be_deleted_does_not_displace_its_successor` | none |
| [life-2](life-2.md) | fixed | A grace ran out while no hold could be made | `a_hold_is_made_though_no_node_has_vouched_for_the_ledger` | an outage delays deletion; fields in two documents |
| [life-3](life-3.md) | fixed | Two uptimes made SQLite's clock run fast | `coordinators_whose_uptimes_differ_do_not_make_the_clock_run_fast` | none |
| [ledger-1](ledger-1.md) | fixed | After an empty object, boto3 took a failed upload for saved | `an_empty_object_leaves_boto3_and_the_aws_cli_no_status_for_their_next_upload` | a reconnect after an empty object |
| [change-3](change-3.md) | fixed | Whoever had a node's address answered for it | `a_node_that_has_anothers_address_does_not_answer_for_it` | fields in seven messages |
| [change-4](change-4.md) | fixed | Unread rot added up over epochs | `rot_that_nobody_reads_does_not_add_up_over_the_epochs` | **every change reads all that is stored;** the bound gains one T |
| [change-10](change-10.md) | fixed | A change finished on the word of dead nodes | `a_change_does_not_finish_on_what_successors_said_before_they_fell_silent` | a finish takes a heartbeat more |
| [change-11](change-11.md) | fixed | `fsck` passed a sliver that was wrong when stored | `fsck_finds_slivers_that_were_wrong_when_they_were_stored` | one more CRC of each byte |
| [store-1](store-1.md) | fixed | A real bad sector was never healed | `a_bad_sector_anywhere_stops_nothing_and_is_healed` | a second sync for each mark |
| [store-2](store-2.md) | fixed | A missing or short file went unnoticed | `a_start_notices_a_file_that_is_missing_or_cut_short` | a slower start; a field in checkpoints |
| [store-3](store-3.md) | fixed | A directory that was out of place was destroyed | `a_data_directory_that_is_out_of_place_is_used_all_the_same` | one descriptor |
| [store-4](store-4.md) | fixed | A lost checkpoint took all memory, and revived holes | [lost_checkpoint.rs](../../crates/store/src/tests/lost_checkpoint.rs) | the log's tail lacks until it is salvaged |
| [store-5](store-5.md), A7 | fixed | A lost index cost a file, and vouched for holes | `a_lost_index_costs_no_sliver_of_a_file_whose_last_append_met_a_power_cut` | a slower start without an index |
| [store-6](store-6.md), A7 | fixed | A bad sector in a table cost the file | `a_bad_sector_in_a_table_costs_only_what_lies_in_that_sector` | none |
| [store-10](store-10.md) | fixed | A bad sector in a header cost all its slivers | `a_bad_sector_in_a_header_costs_only_what_lies_in_that_sector` | 110 bytes a sliver on hard disks |
| [store-14](store-14.md) | fixed | On a hard disk a lost log took seconds to forget | `a_hard_disk_forgets_in_one_step_what_a_lost_log_had_for_many_slices` | one longer step after such a loss |
| [store-15](store-15.md) | fixed | Beyond f, a leaver was released while it was still salvaging | `a_leaver_that_is_still_salvaging_is_not_released_and_brings_a_lost_blob_back` | a field in two replies; a rebuild may have to wait |
| [zeros](zeros.md) | fixed | A disk that gave zeros for a while lost its slivers | `a_disk_that_gives_zeros_for_a_while_loses_nothing` | three more reads for each of zeros |
| [zeros-b](zeros-b.md) | fixed | Such a disk passed its spot checks | `a_disk_that_gives_zeros_fails_its_spot_check_though_it_has_no_sliver_to_read` | one more read for each check |
| [recovery-1](recovery-1.md) | fixed | A rebuild gave a blob weaker stripes | `no_blob_is_left_with_weaker_stripes_than_it_had` | more shared stripes |
| [recovery-2](recovery-2.md) | fixed | A rebuild that lacked nodes deleted the archive | `it_changes_nothing_without_more_than_f_shards_unless_their_volumes_are_given_up` | a memo on each node; `--abandon-volumes` |
| [recovery-2b](recovery-2b.md) | fixed | A node that missed a switch hid its successor | `in_a_list_that_is_short_a_node_that_missed_the_switch_does_not_stand_for_its_shards` | a larger identity file in a change |
| [recovery-2c](recovery-2c.md) | fixed | A successor with a few uploads stood for its shard in a rebuild | `a_successor_that_has_uploads_and_never_heard_of_its_slice_does_not_stand_for_it` | none |
| [recovery-2e](recovery-2e.md) | fixed | An old memo stood for a shard whose successor the backup named | `nor_does_one_whose_successor_only_the_backup_names` | none |
| [recovery-2f](recovery-2f.md) | fixed | A new mark vouched for an old memo in a rebuild | `nor_do_they_for_having_a_mark_of_that_epoch` | a node that wrote no memo in a change counts as missing |
| [recovery-2g](recovery-2g.md) | fixed | A ledger that had gone back made a rebuild wait for unplugged nodes | `leavers_are_not_missed_once_a_memo_says_that_their_change_has_finished` | one more field |
| [recovery-3](recovery-3.md) | fixed | Old heartbeats vouched for a restored ledger | `joins_and_heartbeats_from_before_the_restore_vouch_for_nothing` | one more heartbeat |
| [recovery-4](recovery-4.md) | fixed | A rebuild took a root from one node | `a_stripe_has_the_root_that_most_of_its_shards_have_and_the_others_lack_it` | every node reads all its entries |
| [recovery-4b](recovery-4b.md) | fixed | A stray on an old disk passed for the stripe | `a_node_with_another_root_under_a_stripes_number_is_not_ready_until_it_has_healed` | a round of marks for each lease |
| [recovery-6](recovery-6.md), A4 | fixed | A restore lost names, and revived tokens | `names_and_revocations_that_are_newer_than_the_backup_outlast_a_restore` | **every edit waits for the nodes;** a migration |
| [recovery-6d](recovery-6d.md) | fixed | A rebuild replayed a false condition's edit, or a revoked token's | `no_rebuild_replays_a_deletion_that_only_a_ledger_which_had_gone_back_would_allow` | a shared round before each put to a name, deletion and change of retention |
| [recovery-6e](recovery-6e.md) | fixed | After a restore a valid token got 401, and making it again destroyed it | `a_token_that_a_restore_has_lost_is_neither_called_wrong_nor_replaced` | past 2f a wrong token gets 503 |
| [recovery-6g](recovery-6g.md) | fixed | A rebuild replayed an edit whose condition was judged by a ledger that went back just after the nodes were heard | `a_condition_that_only_a_loss_made_true_replaces_no_confirmed_put` | a round and two transactions for each conditional edit |
| [completed-again](completed-again.md) | fixed | A repeated multipart completion got 200 for a lost blob | `a_completion_that_is_repeated_after_its_blob_was_lost_does_not_succeed` | a shared round |
| [recovery-8](recovery-8.md), check-1, check-2, A1 | fixed | A ledger that went back denied and deleted blobs | `a_ledger_that_goes_back_unannounced_costs_a_recovery_and_no_blob` | **a round to the nodes for each denial,** or 503; a migration |
| [recovery-8b](recovery-8b.md) | fixed | Such a ledger served a name's old value | `a_name_does_not_show_its_old_value_before_any_node_is_heard` | a shared round for each S3 read and upload |
| [recovery-8c](recovery-8c.md) | fixed | A read by ID went on unchecked if the nodes were silent | `nor_while_too_few_nodes_answer_to_show_that` | a revocation goes to every volume; a new call |
| [recovery-8d](recovery-8d.md) | fixed; the rest has a proof | Two copies of the ledger both confirmed edits | `nor_any_deletion` | a shared round for each edit |
| [recovery-8f](recovery-8f.md) | fixed | After a change had given up on a successor, reads couldn't use its predecessor | `a_dead_incoming_node_holds_nothing_up` | a second round for a revocation |
| [recovery-8g](recovery-8g.md) | fixed | A revoked token could read while a frozen coordinator had the lock | `but_it_does_if_the_coordinator_has_missed_a_revocation` | reads get 503 in that state |
| [upgrade-1](upgrade-1.md) | fixed | A dump of 6b9345b couldn't be restored after the upgrade | `a_dump_of_6b9345b_is_migrated_though_its_restore_leaves_the_newer_tables` | none |
| [recovery-11](recovery-11.md), check-3, A2 | fixed | An upload was answered across a restore | `an_upload_is_not_answered_across_a_restore` | a transaction for each upload |
| [recovery-12](recovery-12.md), A4 | fixed | A listing that met a restore lacked objects | `a_listing_that_meets_a_restore_fails` | a lookup for each page |
| [recovery-13](recovery-13.md) | fixed | An edit that came an hour late was applied again | `a_copy_that_comes_after_its_key_is_forgotten_is_refused` | a call for each edit |
| [A9](A9.md) | fixed | An upload was certified though its beginning was lost | `an_upload_whose_beginning_is_lost_is_not_certified_though_the_margin_is_whole` | a round for uploads of several stripes |
| [D9b](D9b.md) | fixed | A node that a rebuild left out could join once its identity had rotted | `a_node_that_a_rebuild_left_out_stays_out_though_it_has_lost_its_mark` | a field in checkpoints and in `Join` |
| | | **Fixed: wrong answers** | | |
| [reboot-margin](reboot-margin.md) | fixed | `maintenance` lets a rack go while one that has just rebooted still misses uploads | `no_rack_is_let_go_while_one_that_has_rebooted_still_misses_uploads` | it agrees a few seconds later |
| [words-1b](words-1b.md) | fixed | A disk that failed every read could first pass for one that takes no writes | `a_page_that_fails_because_the_disk_gives_nothing_counts_as_a_failed_read` | a read after a failure |
| [small-retire](small-retire.md) | fixed | `retire` underestimated a fleet of small blobs | `a_plan_allows_for_the_padding_of_small_blobs` | such a plan errs high |
| [swapped](swapped.md) | fixed | `fsck` passed a rotten copy that had taken a directory's place during the job | `nothing_has_been_read_of_a_copy_that_takes_a_directorys_place` | a field in each scrub record |
| [scrub-age](scrub-age.md) | fixed | A scrub whose reads were refused counted as recent | `a_scrub_whose_reads_were_refused_does_not_count_as_recent` | none |
| [seats](seats.md) | fixed | A gateway with every connection taken was ready | `a_gateway_with_every_connection_taken_is_not_ready` | a token can take gateways out of a balancer |
| [old-key](old-key.md) | fixed | `verify` vouched for whatever stripes and quorum an old key had signed | `verify_takes_an_old_secrets_word_only_for_what_the_ledger_bears_out` | a request |
| [plan-1](plan-1.md), [plan-1b](plan-1b.md) | fixed | During a change, one rack counted for more than its share, in the margin and for `maintenance` | `in_a_change_a_racks_outage_counts_for_no_more_than_its_share` | a leaver may have more successors |
| [plan-1c](plan-1c.md) | fixed | In a change, failures in two racks could show too low a margin | `a_successor_that_lacks_only_older_stripes_counts_only_in_the_old_committee` | a successor that counts against f asks the ledger for the epoch's stripes |
| [handoff-5](handoff-5.md) | fixed | A healthy machine that took a retired name was called sick | `a_retired_node_is_not_taken_for_stalled` | none |
| [handoff-4](handoff-4.md) | fixed | In a change, one rack of ten counted for more than f | `in_a_change_each_committee_has_a_margin_of_its_own` | none |
| [heal-6](heal-6.md) | fixed | `epoch advance --supersede` left over f shards on dead nodes, and nothing said why | `a_plan_says_that_it_keeps_dead_successors_and_who_could_stay_instead` | none |
| [outside-4](outside-4.md), [s3-5](s3-5.md), [s3-7](s3-7.md) | fixed | A key's dates went back or repeated, or came too late | `test_an_upload_is_dated_by_its_beginning_but_never_before_the_keys_last_value` | a field; a row for each deleted key; a shared date satisfies no condition |
| [s3-4](s3-4.md) | fixed | A conditional request took a lost object for saved | `a_blob_that_status_names_as_lost_does_not_pass_for_saved` | none |
| [s3-6](s3-6.md) | fixed | A repeated completion was denied after another write | `test_a_completion_gets_the_same_answer_after_other_writes_of_its_key` | a call, and a row |
| [cli-10](cli-10.md) | fixed | Finishing an upload again got 404 | `an_upload_that_is_finished_again_is_not_denied_while_its_blob_is_held` | none |
| [clients-5](clients-5.md) | fixed | A resumed upload expired under its next part | `an_upload_does_not_expire_under_a_part_that_has_just_begun` | a read for each part |
| [change-20](change-20.md) | fixed | A dead node that restarted counted as well, though nobody could call it | `a_dead_node_that_restarts_counts_as_well_only_if_it_can_be_called` | one probe when a dead node joins |
| [E5a](E5a.md), E5 | fixed | An operator's change in a partition replaced healthy nodes | `an_operators_change_in_a_partition_replaces_no_healthy_node` | machines with over 2f shards that are off must be retired |
| [E5b](E5b.md), E5 | fixed | A short outage of the coordinators added to a node's silence | `a_short_outage_of_the_coordinators_adds_to_no_nodes_silence` | a dead node is replaced that much later |
| [E5c](E5c.md) | fixed | A partition made a short disk fault count as a long one | `a_partition_adds_nothing_to_a_disk_fault_that_follows_it` | such a disk is replaced up to dead-after later |
| [change-21](change-21.md) | fixed | `epoch advance` gave another bound than `epoch plan` told | `a_change_has_the_bound_that_its_plan_told` | a plan writes to the ledger |
| [sqlite-lock](sqlite-lock.md) | fixed | Behind a busy SQLite ledger, well nodes and coordinators were called dead | `a_coordinator_that_is_never_idle_does_not_keep_another_from_the_lock` | a twentieth of a saturated coordinator's time |
| [last-back](last-back.md) | fixed | A change finished without the last nodes back from a partition | `a_change_waits_for_the_last_nodes_back_from_a_partition_of_the_coordinators` | up to 5 s after an outage |
| [slow-writes](slow-writes.md) | fixed | A disk that was only slow was called hung | `a_node_whose_writes_are_only_slow_is_not_called_hung` | none |
| [false-alarm](false-alarm.md) | fixed | The log called stripes lost that were not | `a_loss_is_an_error_only_once_it_has_stood_and_only_once` | the alarm is 10 s later |
| [called-lost](called-lost.md) | fixed | After a partition of the coordinators, sound blobs were called lost, with advice to delete them | `a_blob_is_not_called_lost_because_the_view_calls_its_nodes_dead` | beyond f, up to 5 s for a verdict |
| [called-lost-b](called-lost.md) | fixed | `status` named a sound blob on the word of the first node back from a partition | `a_node_that_is_just_back_from_a_partition_calls_nothing_lost` | such a node names a real loss 10 s later |
| [A8](A8.md) | fixed | A lost blob passed for saved | `a_blob_that_status_names_as_lost_does_not_pass_for_saved` | its page of an S3 listing gets 503 |
| [A10](A10.md) | fixed | Without the ledger a gateway served deleted blobs | `without_the_ledger_a_gateway_finds_what_it_has_looked_up_unless_that_is_deleted` | a round trip in an outage, and then 503 for a blob that was deleted and uploaded again |
| [gateway-3](gateway-3.md) | fixed | `put -r` left files out | `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out` | a second `stat` of each file |
| [gateway-4](gateway-4.md) | fixed | `put` saved only the start of a file | `put_fails_if_the_file_changes_while_it_is_being_saved` | a `chmod` meanwhile fails it too |
| [gateway-5](gateway-5.md) | fixed | A resumed PUT replaced an object with its tail | `test_the_tail_of_a_file_is_not_taken_for_the_whole` | `Content-Range` is refused |
| [gateway-6](gateway-6.md) | fixed | `get -o /dev/stdout` gave wrong bytes | `get_adds_exactly_the_blob_to_a_stream_and_replaces_no_link` | `-o -` means standard output |
| [gateway-7](gateway-7.md) | fixed | S3's XML altered keys | [test_xml.py](../../crates/shardtide/tests/s3/test_xml.py) | CDATA is refused |
| [gateway-8](gateway-8.md) | fixed | A second completion was confirmed whatever it listed | `test_a_second_completion_is_confirmed_only_if_it_asks_for_what_was_made` | none |
| [gateway-15](gateway-15.md) | fixed | `/openapi.json` was invalid | `the_api_describes_itself` | none |
| [recovery-7](recovery-7.md), B2 | fixed | Certificates didn't verify after a rebuild | `a_certificate_from_before_the_secret_was_changed_verifies_after_a_rebuild_without_a_backup` | 503 until a weak blob has healed |
| [recovery-9](recovery-9.md), B1, B3 | fixed | A rebuild kept failed uploads' stripes for good | `stripes_that_no_blob_needs_are_kept_for_as_long_as_an_unfinished_uploads` | what it gave up goes after a week |
| [recovery-6b](recovery-6b.md) | fixed | A second rebuild brought back a deleted bucket | `a_bucket_that_was_deleted_after_its_names_were_pruned_stays_deleted` | none |
| [ledger-7](ledger-7.md) | fixed | A thawed coordinator took an old cache for fresh | `a_commit_that_is_heard_of_only_after_a_freeze_does_not_pass_for_recent` | slow commits age the cache |
| [E2](E2.md) | fixed | A disk that is only a little old didn't count against f from its join | `a_disk_that_has_the_newest_mark_counts_too_until_its_node_has_reported` | every restart counts until the node's first report |
| [E2b](E2b.md) | fixed | A successor with such a disk passed for sound for about 5 s | `a_successor_whose_disk_is_only_a_little_old_never_passes_for_sound` | a restarted successor counts until it has asked its previous holders; a field in heartbeats |
| [E2c](E2c.md) | fixed | So could one that had to load its live sets anew | `a_survey_counts_for_nothing_if_the_live_set_has_been_loaded_anew_since_it_began` | none |
| [reading-back-gauge](reading-back-gauge.md) | fixed | A change waited for a slow disk, and no metric said so | `checking_what_a_restart_needs_shows_as_reading_back` | none |
| [ledger-8](ledger-8.md) | fixed | A node that was heard but refused didn't count against f | `a_node_that_is_heard_and_gets_no_answers_counts_against_f` | no margin while all heartbeats are refused |
| [check-7](check-7.md), B1 | fixed | Failed uploads became lost blobs | `every_stripe_that_is_kept_gets_a_quorum_on_sqlite` | a longer rebuild |
| [change-6](change-6.md) | fixed | A verdict of "lost" outlived the outage | `a_verdict_of_lost_ends_when_a_node_that_was_away_is_back` | a query at each return, during a loss |
| [change-9](change-9.md) | fixed | Nodes that peers couldn't call left the margin full | `a_newcomer_that_no_other_node_can_call_is_given_nothing_until_they_can` | seven more connections a node |
| [change-13](change-13.md) | fixed | The margin was far too low in a rebuild | `only_the_slices_that_a_node_is_behind_with_count_against_f` | a field in heartbeats |
| [change-15](change-15.md) | fixed | A successor was slow to show a missed upload | `a_successor_that_restarts_in_a_slow_handoff_counts_against_f_for_the_uploads_that_it_missed` | none |
| [change-30](change-30.md) | fixed | A change was shown as finished before its lost blob was named | `the_first_status_after_a_change_names_the_blob_that_it_finished_without` | a stored field |
| [change-30b](change-30.md) | fixed | A second lost blob was named late, and a late heartbeat unnamed one | `a_heartbeat_that_arrives_late_does_not_take_a_loss_back` | a liveness update for each new loss; a field in heartbeats |
| [E1](E1.md) | fixed | A previous holder forgot its rot at a restart | `a_slice_that_has_lost_a_sliver_to_rot_is_still_known_after_a_restart` | two stored fields |
| [change-32](change-32.md) | fixed | A leaver that restarted with less in its log passed for sound | `a_leaver_that_restarts_without_its_newest_uploads_counts_against_f` | a field in heartbeat responses; a survey after such a restart |
| [resent-commands](resent-commands.md) | fixed | A command whose answer was lost was carried out again by a second gateway | `a_command_whose_answer_is_lost_goes_to_no_second_gateway` | such a command exits with 75 |
| | | **Fixed: access** | | |
| [sign-on-1](sign-on-1.md) | fixed | An old ID token gives back a group that was taken away | `test_no_old_proof_gives_a_group_back` | a small write for each new proof |
| [sign-on-2](sign-on-2.md) | fixed | A transfer outlives a session that a new client has ended | `test_another_client_ends_a_sessions_transfers` | none |
| [whole-mirror-1](whole-mirror-1.md) | fixed | A mirror gives back a right that the second site has taken away | `a_token_that_both_sites_have_edited_keeps_nothing_that_either_took` | none |
| [whole-mirror-2](whole-mirror-2.md) | fixed | A mirrored token gets what the second site's own group allows | `no_token_joins_a_group_that_the_second_site_has_or_may_make` | none |
| [F1](F1.md) | fixed | Any node's files were a key to the archive | `a_nodes_files_open_only_a_nodes_calls_and_a_retired_ones_only_its_farewell` | **a secret for each node** |
| [F1b](F1b.md) | fixed | A working node's secret could fill every gap with forgeries | `one_working_nodes_secret_loses_no_blob_in_a_change` | an early delivery is sent twice; a few lookups |
| [F1d](F1d.md) | fixed | A rebuild lost track of some nodes' secrets | `a_secret_that_ended_just_before_the_ledger_was_lost_stays_ended` | a field in the fleet's record and in the record of edits; `retire` calls the nodes |
| [F1e](F1e.md) | fixed | A working node's half-sent frames stopped uploads | `a_working_nodes_half_sent_frames_hold_up_no_other_caller` | none |
| [first-token](first-token.md) | fixed | A token made with the join secret could be lost with the ledger | `a_token_that_the_join_secret_has_made_is_on_the_nodes_when_it_is_printed` | the command calls the nodes |
| [F4](F4.md) | fixed | A revoked token's holds and access, and an old secret, outlasted their end | `a_gateway_that_has_no_coordinator_hears_of_a_revocation_from_the_nodes` | a new call; `--take-over-holds` |
| [F5](F5.md) | fixed | A malformed fleet panicked a gateway | `a_gateway_takes_no_view_whose_committee_has_an_unknown_node` | a pass over each view |
| [security-1](security-1.md) | fixed | An expired link worked for ever | `test_an_expired_link_makes_no_header` | repeated parameters are refused |
| [security-2](security-2.md) | fixed | Forged requests froze a gateway | `test_a_header_that_is_listed_twice_is_refused_before_it_is_hashed` | none |
| [security-3](security-3.md) | fixed | A revoked token finished what it had open | `a_revoked_token_gets_its_old_answers_and_changes_nothing_more` | 33 bytes in each edit |
| [security-4](security-4.md) | fixed | A read token stopped a gateway | `no_backlog_of_calls_swamps_a_coordinator_or_delays_a_revocation` | fewer reports and listings at once |
| [security-5](security-5.md) | fixed | A write token ran a gateway out of memory | `test_no_second_header_hides_chunks_from_their_bound` | none |
| [security-6](security-6.md), F3 | fixed | The ledger's password was sent in the clear | `an_impostor_gets_the_password_only_if_the_url_says_so` | a remote ledger needs verified TLS |
| [security-7](security-7.md), F3 | fixed | The debug log gave signatures away | `no_level_of_the_log_gives_the_right_signature_for_a_forged_request` | `s3s` can't log |
| [security-8](security-8.md), F3 | fixed | Links lasted a century | `test_a_link_lasts_at_most_a_week` | links of over a week stop working |
| [security-9](security-9.md) | fixed | Every local user could read the files | `other_users_can_read_neither_a_nodes_files_nor_the_ledger_even_if_they_once_could` | a backup of SQLite needs its user |
| [security-10](security-10.md), F3 | fixed | A key put escape codes on a terminal | `a_key_cannot_command_the_terminal_of_whoever_looks_at_its_blob` | none |
| [security-11](security-11.md), F3 | fixed | Stored pages ran scripts | `test_a_stored_page_is_served_in_a_sandbox` | a video waits for the play button |
| [security-12](security-12.md) | fixed | A new join secret locked a fleet out of its ledger | `the_ledger_has_tls_and_a_password_that_outlasts_a_change_of_the_join_secret` | one more file |
| | | **Fixed: hangs, refusals and waste** | | |
| [doomed-reread](doomed-reread.md) | fixed | An upload whose slivers had gone took 5 s more to fail | `the_first_hundred_seeds_keep_every_promise` | none |
| [keel-1](keel-1.md) | fixed | A slow upload gets 503 once a change has replaced the dead nodes | `scripts/repros keel-1` | |
| [keel-4](keel-4.md) | fixed | A detour is dealt to new nodes in the racks that are away | `scripts/repros keel-4` | |
| [keel-5](keel-5.md) | fixed | An empty detour stops all repair, and fails `/readyz/reads` | `scripts/repros keel-5` | |
| [quota-1](quota-1.md) | fixed | A quota refuses a vendor's rerun of a saved put | `test_the_parts_of_a_put_need_only_the_room_that_it_will_add` | none |
| [quota-2](quota-2.md) | fixed | A quota refuses a new cut that fits, and keeps its parts | `test_the_parts_of_a_put_need_only_the_room_that_it_will_add` | none |
| [C6](C6.md) | fixed | A fleet with saturated processors collapsed | `a_flood_costs_little_throughput_no_read_and_nothing_afterwards` | a change on such processors may still be late |
| [zeroed-files](zeroed-files.md) | fixed | To heal 10 MB of zeros took 200,000 requests of the disk | `healing_confirms_no_zeros_again_and_again` | fewer probes with a short `--dead-after` |
| [zeroes-1](zeroes-1.md) | fixed | Zeros that had once been confirmed counted as damage while the whole disk gave zeros | `zeros_that_were_a_lie_are_confirmed_again_the_next_time` | none |
| [lock-1](lock-1.md) | fixed | A store that had been closed stayed locked while a child process was starting | `a_copy_of_its_descriptor_keeps_no_closed_directory_locked` | none |
| [latin1](latin1.md) | fixed | In a database that isn't UTF-8, an odd name for a token failed a whole transaction | `a_name_that_the_database_cannot_store_is_refused_and_fails_no_transaction` | such names are refused |
| [plan-3](plan-3.md) | fixed | handoff-3's fix refused a retirement just after a growth | `copies_that_have_just_been_released_are_not_planned_for` | none |
| [life-4](life-4.md), [s3-10](s3-10.md) | fixed | At 80% full, uploads in parts that had begun were cut off | `near_the_mark_no_healthy_node_may_leave_and_past_it_begun_uploads_go_on` | they can use half of repair's room |
| [handoff-3](handoff-3.md) | fixed | `retire` and `epoch plan` accepted, without a word, a change that stopped all uploads | `near_the_mark_no_healthy_node_may_leave_and_past_it_begun_uploads_go_on` | `retire` refuses more, and plans twice |
| [handoff-6](handoff-6.md) | fixed | A full fleet was doubled, as `status` advised, and still refused every upload | `nodes_in_half_of_the_racks_get_a_full_fleet_out` | large racks go over f sooner |
| [last-3](last-3.md) | fixed | Past 75% the planner dropped the racks' limit, though that relieved nobody | `like_racks_keep_their_limit_however_full_they_are` | racks of nearly one size keep their limit until uploads stop |
| [racks-1](racks-1.md) | fixed | heal-1's fix let one dead node keep all others from being replaced | `failed_nodes_are_replaced_even_if_that_takes_a_rack_past_2f` | a rack can pass 2f, as before |
| [racks-2](racks-2.md) | fixed | heal-1's fix let a small rack stop all uploads | `a_small_rack_is_relieved_before_it_stops_uploads` | the others' limit rises sooner |
| [E5d](E5d.md) | fixed | An advance in an outage that was noticed late replaced healthy nodes | `an_outage_that_a_crashed_coordinator_notices_late_gets_no_healthy_node_replaced` | a death just before an outage waits for its end |
| [E5e](E5e.md) | fixed | A heartbeat that a partition had held up got a healthy node replaced | `a_heartbeat_that_an_outage_has_held_up_does_not_show_that_a_disk_still_fails` | a disk fault just before an outage counts anew |
| [sweep-3](sweep-3.md) | fixed | A log that was set aside came back only if it fitted on the disk twice | `a_log_that_was_set_aside_comes_back_though_the_disk_has_no_room_for_it_twice` | none |
| [doubt-4](doubt-4.md) | fixed | Real rot on a disk that was over half full was not healed for three days | `a_hard_disk_heals_though_it_has_no_room_beside_its_ruined_files` | the replacements are read again |
| [sweep-1](sweep-1.md) | fixed | On flash, what was freed while the log couldn't be read kept its space | `so_does_that_of_records_that_made_no_sense_though_the_disk_answered` | a field in the checkpoint |
| [disks-7](disks-7.md) | fixed | Errors on a node's `edits-N` counted as no fault, and made changes late | `a_node_that_cannot_store_edits_or_marks_has_failed_until_it_can` | such a node counts against f |
| [core-3](core-3.md), [core-4](core-4.md) | fixed | With blobs of unlike sizes, a fleet that was 77% full showed 3%, and one that was emptied stayed full | `what_is_condemned_is_counted_in_bytes_whatever_the_sizes_and_wherever_it_lies` | a table's read when more of a file is condemned |
| [heal-7](heal-7.md) | fixed | A retired neighbour's released copy stopped uploads at 46% full | `a_running_neighbours_garbage_counts_as_free_up_to_a_nodes_capacity` | a field in the heartbeat |
| [heal-4](heal-4.md) | fixed | A released copy that turned up late was never copied, and no change could finish | `a_repair_that_has_long_stalled_tries_a_released_copy_that_turns_up` | one more try in a stalled pass |
| [doubt-2](doubt-2.md), doubt-3 | fixed | Files that were set aside came back only by being copied, and slowly | `files_that_were_set_aside_come_back_though_the_disk_has_no_room_for_copies` | none |
| [disks-5](disks-5.md) | fixed | A hard disk at its quota never gave deleted space back | `a_hard_disk_that_has_met_a_quota_gives_deleted_space_back` | none |
| [disks-6](disks-6.md) | fixed | A node that restarted with no free inodes could never delete | `a_store_that_starts_with_no_free_inodes_can_be_emptied` | none |
| [slivers-7](slivers-7.md) | fixed | What was deleted during a read fault kept its space | `space_that_a_read_fault_kept_from_coming_back_comes_back_after_it` | none |
| [gateway-16](gateway-16.md) | fixed | Committed uploads kept their memory, so others were refused | `uploads_that_wait_for_the_mark_leave_their_memory_to_others` | none |
| [D8](D8.md) | fixed | A transfer that had begun failed after 20 s without memory | `a_transfer_that_has_begun_waits_for_as_long_as_the_queue_moves` | beyond f, a 503 can come later |
| [D6](D6.md) | fixed | An upload waited 20 s for a hung disk, though other holders were back | `an_upload_that_waits_for_a_hung_disk_goes_on_when_another_holder_is_back` | a stalled stripe is sent again to failed holders |
| [change-8c](change-8c.md) | fixed | On a busy machine, repair waited seconds for nodes that had failed | `congestion_lengthens_no_wait_for_a_node_that_is_known_to_have_failed` | a few copies become rebuilds |
| [change-1](change-1.md) | fixed | A slow plan stopped all writes | `dead_nodes_are_replaced_in_a_fleet_that_is_nearly_full` | a transaction more for `retire` |
| [change-2](change-2.md) | fixed | No first committee after two minutes | `nodes_that_wait_for_the_first_committee_are_not_stalled` | none |
| [change-5](change-5.md) | fixed | Repair on the grid deadlocked | `a_node_that_waits_for_thousands_of_sums_still_makes_sums_for_others` | a second connection to each survivor |
| [change-12](change-12.md), check-8, E4 | fixed | A node in maintenance lost slices | `a_node_in_maintenance_keeps_its_slices` | a less even plan meanwhile |
| [change-14](change-14.md) | fixed | Three restarts passed for a crash loop | `a_join_whose_answer_was_lost_is_not_taken_for_a_restart` | a field in `Join` |
| [change-16](change-16.md) | fixed | A node in maintenance got a neighbour replaced | `a_node_in_maintenance_that_fills_its_domain_gets_no_neighbour_replaced` | its domain is thinned later |
| [change-16b](change-16b.md) | fixed | The same, if it only nearly filled its domain | `pins_take_no_other_nodes_last_slice` | its domain is thinned later |
| [change-16c](change-16c.md) | fixed | The same, for a neighbour with a short fault when a newcomer came | `a_newcomer_does_not_empty_a_node_that_may_not_gain_for_want_of_a_pinned_ones_slices` | the newcomer is filled later |
| [check-9](check-9.md) | fixed | A frozen coordinator got a healthy node called dead | `a_server_that_refuses_late_is_asked_again_while_the_last_is_silent` | an extra heartbeat now and then |
| [check-11](check-11.md) | fixed | A gateway's memory grew with its cores | `a_gateway_keeps_to_its_memory_however_many_cores_it_has` | 32 cores take 2.3 GB; slower at its bound |
| [ledger-2](ledger-2.md) | fixed | Months of deletions stopped the cluster | `uploads_go_on_while_the_next_blob_to_delete_cannot_be_found` | a migration |
| [ledger-3](ledger-3.md) | fixed | Deleting many blobs held the lock | `a_coordinator_far_from_the_ledger_deletes_a_backlog` | none |
| [ledger-3b](ledger-3b.md) | fixed | So did releasing many that had gone | `releases_of_blobs_that_are_not_there_share_their_round_trips` | one more lookup in a release |
| [ledger-4](ledger-4.md) | fixed | `ls` of a large holder took every connection | `a_late_page_of_a_large_holder_reads_only_its_own_rows` | three listings at once, not eight |
| [ledger-6](ledger-6.md) | fixed | DeleteBucket scanned every name | `no_decision_scans_the_names_whatever_the_statistics_say` | a statement in each transaction |
| [ledger-batches](ledger-batches.md) | fixed | Batch deletions held uploads up | `an_edit_passes_hundreds_of_batch_deletions` | four batches at a time |
| [recovery-5](recovery-5.md) | fixed | A hung disk hung the rebuild | `a_disk_that_hangs_does_not_hang_the_rebuild` | none |
| [recovery-6f](recovery-6f.md) | fixed; not run at size | After a rebuild with no backup, writes waited for the whole record to be sent again | `only_the_last_rows_are_left_for_the_next_edit_to_save` | none |
| [recovery-10](recovery-10.md), check-4, D1 | fixed | On SQLite a frozen coordinator stopped all writes | `a_coordinator_freezes_in_a_transaction_on_sqlite` | a child process, on SQLite |
| [gateway-1](gateway-1.md) | fixed | One JSON body took gigabytes | `json_that_comes_a_byte_at_a_time_takes_little_memory` | JSON of at most 256 KiB |
| [gateway-2](gateway-2.md) | fixed | Abandoned reads swamped the nodes | `abandoned_reads_ask_the_nodes_for_no_more_than_there_is_memory_for` | fewer small reads at once |
| [gateway-9](gateway-9.md) | fixed | Expired uploads blocked new ones | `an_upload_that_has_expired_fails_at_once_and_one_that_had_saved_nothing_goes_on` | a new error and field |
| [gateway-10](gateway-10.md) | fixed | A read was refused after a missed change | `a_gateway_that_has_missed_a_whole_change_reads_a_blob_from_before_it` | a transaction before a refusal |
| [gateway-11](gateway-11.md) | fixed | Unread answers were outside `--memory` | `large_answers_keep_their_memory_until_they_are_sent_and_few_wait_for_it` | more pages for long keys |
| [gateway-12](gateway-12.md) | fixed | S3 uploads didn't wait for the ledger | `s3_uploads_wait_for_a_coordinator_that_is_away` | their 503 comes after 15 s |
| [A8b](A8b.md) | fixed | One lost object kept a sync from rescuing the rest | `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object` | it takes a token with the role `read`, which is shown a wrong size |
| [A9b](A9b.md) | fixed | In a change, slow nodes got a duplicate or a copy refused | `nor_to_refuse_a_duplicate_unless_the_fleet_is_beyond_f` | none within f |
| [gateway-13](gateway-13.md) | fixed | `get` hung behind a load balancer | `put_and_get_try_again_when_their_own_connection_stalls` | under 10 KB/s passes for stalled |
| [gateway-14](gateway-14.md) | fixed | A header panicked | `test_metadata_that_only_looks_encoded` | none |
| [gateway-17](gateway-17.md) | fixed | boto3's default presigned URLs got 501 if they had a content type | `test_a_default_link_may_have_a_content_type_metadata_and_an_md5` | none |
| [gateway-18](gateway-18.md) | fixed | A copy that raced the deletion of its source got 503 | `a_copy_that_races_the_deletion_of_its_source_is_not_put_off` | none |
| [simulator-5](simulator-5.md), D2 | fixed | An upload was refused when its duplicate came back | `an_upload_is_not_refused_because_its_duplicate_went_and_came_back` | none |
| [simulator-7](simulator-7.md) | fixed | An upload was refused while a slice was dropped | `a_put_for_a_slice_that_comes_back_waits_for_the_step_that_is_dropping_it` | that put waits a step |
| [store-8](store-8.md) | fixed | What was removed in a salvage kept its space | `what_is_removed_during_a_salvage_gives_its_space_back` | some headers are read twice |
| [change-31](change-31.md) | fixed | A change waited for ever for full disks to store the record of edits | `a_change_finishes_though_full_disks_have_no_room_for_the_record_and_they_count_against_f` | it may finish with the newest rows on fewer shards |
| [D9](D9.md) | fixed | A node with both identity files rotten wouldn't start | `a_store_starts_though_both_its_identity_files_have_rotted` | a field in checkpoints |
| [store-12](store-12.md) | fixed | An index lost under a running node was forgotten one file at a time, which cost space | `a_lost_index_costs_no_space` | a look at every file's size; a small checkpoint after compactions |
| [store-13](store-13.md) | fixed | A heartbeat waited for the disk | `a_heartbeat_learns_the_free_space_without_waiting_for_the_disk` | free space is up to 0.25 s old |
| [store-16](store-16.md) | fixed | A node that started on a busy machine took virtual flash for a hard disk | `flash_is_known_though_the_machine_stalls_at_first` | a first start on a slow, irregular virtual disk takes 10 s more |
| [E7c](E7c.md) | fixed | A node that kept restarting deleted nothing | `a_node_that_restarts_more_often_than_the_delay_still_deletes` | a new file on each node |
| [local-up](local-up.md) | fixed | A new cluster warned of a gateway that was ready | `status_warns_of_a_fleet_that_cannot_be_planned_for` | up to two heartbeats at a first start |
| [D11](D11.md) | fixed | `put` never got past parts with dead holders | `put_sends_again_a_part_whose_holders_are_dead_and_replaced` | it may send parts again |
| | | **Fixed: late changes** | | |
| [net-5b](net-5b.md) | fixed | A link that dropped large packets made a very short change late | `a_link_that_drops_large_packets_makes_no_short_change_late` | 32 probes after a silence |
| [zeroes-2](zeroes-2.md) | fixed | On the grid a half cut off successor made a short change late | `every_silent_node_is_found_at_once_and_a_sound_volume_is_only_sampled` | as net-5b |
| [turns-2](turns-2.md) | fixed | A bound that rot had raised prolonged the wait for failed holders | `rot_on_another_node_does_not_prolong_the_wait_for_a_failed_holder` | – |
| [simulator-6c](simulator-6c.md) | fixed | With the archive profile at a few KB/s, new holders received 1.3 times what they stored | `with_the_archive_profile_new_holders_receive_little_more_than_they_store_at_a_low_rate` | a rebuild may begin a batch's time later |
| [handoff-2b](handoff-2b.md) | fixed | A leaver that barely ran still made a short change late | `a_leaver_that_barely_runs_is_gone_round` | a few batches may be fetched twice |
| [half-cut-off](half-cut-off.md) | fixed | On the grid a successor that could reach half of its peers made a change late | `a_successor_that_gets_some_sums_has_failed_once_over_f_shards_are_out_of_its_reach` | none within f |
| [replanned](replanned.md) | fixed | An advance could have another bound than the plan told, and didn't say so | `a_change_with_a_longer_bound_than_was_agreed_to_does_not_begin` | two fields |
| [stand-in](stand-in.md) | fixed | A rebuild waited without limit for a slow helper that stood in for another | `a_stand_in_that_is_slow_is_gone_round_too` | as sweep-2 |
| [plan-2](plan-2.md) | fixed | A dead successor kept another from going round a leaver that trickled | `a_dead_successors_shards_keep_no_other_from_going_round_its_leaver` | none |
| [sweep-2](sweep-2.md) | fixed | Under Red Stuff one slow helper set the speed of a rebuild | `a_helper_that_is_slow_holds_up_no_rebuild` | some symbols are fetched twice |
| [heal-5b](heal-5b.md) | fixed | Raising and lowering the repair rate multiplied the bound | `setting_the_same_rate_again_leaves_the_bound_and_so_does_a_pause` | a stored field |
| [core-7](core-7.md) | fixed | Under Red Stuff an added node got whole columns | `an_added_node_gets_no_whole_column` | none |
| [core-6](core-6.md) | fixed | Under Red Stuff a rebuild was served from released copies, by a few old nodes | `a_shard_is_asked_of_its_holder_and_not_of_a_node_that_has_yet_to_delete_it` | none |
| [net-5](net-5.md) | fixed | A successor whose link dropped large packets made a change take twice its bound | `a_successor_whose_link_drops_large_packets_makes_no_change_late` | none |
| [core-5](core-5.md) | fixed | An unfinished upload made a change read back dropped stripes | `what_is_not_live_is_not_read_back_though_its_extent_is_open` | none |
| [handoff-2](handoff-2.md) | fixed | A leaver that froze on and off made the change late | `a_leaver_that_freezes_on_and_off_is_gone_round` | a slow change may try a rebuild in vain |
| [handoff-1](handoff-1.md) | fixed | A change that superseded another was told far too short a bound | `a_change_that_supersedes_another_has_time_for_what_that_has_yet_to_move` | such a plan may overstate its bytes |
| [busy-disk](busy-disk.md) | partly fixed | Verifying many small files on a shared disk outlasted the bound | `a_trailer_takes_no_request_of_its_own_nor_does_each_short_record` | most cluster tests run on a disk in memory |
| [judge-1](judge-1.md) | fixed | A drill called a node healthy and replaced, though it had retired it | `a_retirement_that_is_undone_is_a_reason_to_have_replaced_a_node_only_if_a_switch_came_first` | none |
| [small-reads](small-reads.md) | fixed | A change of a few small blobs was late on a busy flash disk, since each sliver took a request | `small_slivers_on_flash_are_read_back_and_copied_in_few_requests` | up to 16 KB more read for a small sliver |
| [slow-machine](slow-machine.md) | fixed | Two tests failed on a slow machine, by their own fault | those two | none |
| [unsettled-plan](unsettled-plan.md) | fixed | In a crowded fleet, the change after a change moved slices again | `a_plan_that_only_just_fits_is_the_last` | a node that may be full is topped up only when something else moves |
| [heal-5](heal-5.md) | fixed | Setting the same repair rate lengthened the bound | `setting_the_same_rate_again_leaves_the_bound_and_so_does_a_pause` | none |
| [upgrading-2](upgrading-2.md) | fixed | Nothing refused a process of d0dc5ecb, whose nodes deleted spared fragments | `versions_6_and_7_are_refused_at_either_end` | wire version 7 |
| [net-1](net-1.md), [net-2](net-2.md) | fixed | Name lookups that hung took the threads that compute, and a dead name server stopped every new connection | `lookups_that_hang_take_one_thread_of_their_own_and_stop_no_dial` | a name's result is kept for 1 s |
| [net-3](net-3.md) | fixed | A link failed calls at once for a silence that was up to a minute old | `a_silence_that_nobody_has_checked_since_fails_no_call` | a first call may wait 3 s |
| [net-4](net-4.md) | fixed | A coordinator that was cut off in mid-statement kept the ledger's lock | `a_coordinator_that_is_cut_off_in_mid_statement_loses_the_lock` | coordinators share one user |
| [net-8](net-8.md) | fixed | Reads got 503 after idle connections to PostgreSQL had been closed | `a_read_does_not_fail_because_an_idle_connection_has_been_closed` | a round trip after a quiet spell |
| [access-10](access-10.md) | fixed | A password in the ledger's URL could reach the log | `the_driver_is_shown_no_parameter_that_it_would_log` | none |
| [ops-4](ops-4.md) | fixed | `retire --undo --rack` revived the secrets of machines that had left long ago | `a_rack_is_retired_at_once_and_status_stays_on_one_screen` | a retired node has to be named |
| [ops-8](ops-8.md) | fixed | A retired node's secret kept its name's new machine out | `a_retired_nodes_secret_keeps_no_successor_out_and_ends_when_one_joins` | none |
| [admin-7](admin-7.md) | fixed | A name's new machine that had the join secret didn't end the old machine's secret | `a_retired_nodes_secret_keeps_no_successor_out_and_ends_when_one_joins` | none |
| [heal-3](heal-3.md) | fixed | A node that restarted with a new secret turned good uploads into 400 | `an_upload_whose_acknowledgements_no_longer_count_gets_new_ones` | a new variant |
| [access-1](access-1.md) | fixed | One node's long `domain` stopped every gateway | `a_node_puts_nothing_long_or_unprintable_into_a_view_or_a_report` | at most 200,000 tokens |
| [access-6](access-6.md) | fixed | Strangers took gigabytes with many short parameters | `few_strangers_with_thousands_of_fields_are_kept_waiting` | none outside a flood |
| [access-3](access-3.md) | fixed | Small completions took many times the gateway's memory | `xml_is_bounded_in_time_length_and_elements` | a long completion may wait for memory |
| [access-5](access-5.md) | fixed | Tiny unsigned chunks took many times the gateway's memory | `tiny_chunks_are_taken_apart_a_few_at_a_time` | none |
| [access-4](access-4.md) | fixed | A read token could keep its own revocation out of a gateway | `with_every_seat_taken_a_token_holds_no_place_that_a_newcomer_needs` | 503 beyond 10,000 connections |
| [access-2](access-2.md) | fixed | Uploads that stalled under 64 KiB kept every other upload out | `uploads_that_fall_silent_early_keep_no_other_out` | none |
| [access-8](access-8.md) | fixed | An admin's dropping of other people's holds was not logged | `each_command_is_recorded_with_who_gave_it` | none |
| [access-7](access-7.md), [s3-11](s3-11.md) | fixed | Completions that read their parts back got other clients refused | `a_completion_that_waits_to_read_its_parts_back_counts_as_one_client` | none |
| [names-2](names-2.md) | fixed | A gateway on a slow link refused a lone upload, and blamed sound nodes | `time_on_a_slow_line_is_not_counted_against_a_peer` | nodes that trickle are waited for longer |
| [upgrading-6](upgrading-6.md) | fixed | A ledger server whose line was taken out confirmed commits for the next in line | `a_lost_primary_is_succeeded_and_an_empty_machine_takes_its_place` | the servers have new names |
| [upgrading-10](upgrading-10.md) | fixed | Putting a new pack in place forgot which disk `DATA` is on | `the_fleets_script_waits_for_a_disk_that_it_has_had` | one more file |
| [keys-10](keys-10.md) | fixed | A Go client often lost the reason for a refused upload | `whoever_asks_to_continue_is_told_to_or_is_told_that_the_connection_ends` | none |
| [cli-15](cli-15.md) | fixed | The answer to a head that couldn't be parsed had no request ID and no body | `only_the_answer_to_a_head_that_cannot_be_parsed_is_rewritten` | none |
| [access-11](access-11.md) | fixed | An upload with large signed chunks kept their memory until it ended | `uploads_with_large_signed_chunks_take_turns_for_memory` | none |
| [gate-8](gate-8.md) | fixed | A name lost its address in an outage of the name servers, if `dns` wasn't the resolver's last source | `lookups_that_hang_take_one_thread_of_their_own_and_stop_no_dial` | a removed name is still dialled |
| [again-3](again-3.md) | fixed | A machine whose `CONFIG` was on `DATA`'s disk noted that disk nowhere | `the_fleets_script_waits_for_a_disk_that_had_its_configuration_too` | none |
| [core-1](core-1.md) | fixed | Deletions passed for progress, so repair never fell back | `a_deletion_is_no_progress_of_a_repair` | none |
| [change-8](change-8.md), simulator-2, simulator-3, check-5, check-6, check-10, C1, C2 | fixed | A change waited past its bound for a failed holder | `a_successor_that_was_down_makes_no_change_late` | a slow holder with one blip is given up on |
| [C3](C3.md) | fixed, by inference | One trial took 224 s of 219; its settings are lost | `a_holder_that_finds_damage_is_waited_for_only_until_the_bound` | as change-8 |
| [change-8b](change-8b.md) | fixed | Reading back could end too near the bound for a fault to show | `reading_goes_ahead_of_repair_only_when_it_must_and_while_that_keeps_the_bound` | it goes first 3 s sooner |
| [change-8c](change-8c.md) | fixed | A sound successor waited out one silent node after another | `a_pass_waits_out_no_silence_of_a_node_that_it_can_do_without` | a late helper is left out of a pass |
| [change-7](change-7.md), simulator-4 | fixed | Under Red Stuff each later crash cost a scan | `leavers_that_crash_one_by_one_cost_no_more_scans_than_the_bound_has` | rebuilders that are ahead wait |
| [change-7b](change-7b.md) | fixed | The same, with several volumes | `leavers_that_crash_one_by_one_cost_no_more_scans_with_several_volumes` | a storm took 112 s, from 105 |
| [change-7c](change-7c.md) | fixed | With next to no cache, helpers made over two scans | `no_call_about_one_axis_is_sent_ahead_of_the_other` | none |
| [change-7d](change-7d.md) | fixed | Rebuilders that had restarted cost a scan each | `rebuilders_that_have_restarted_still_share_a_scan` | a byte in each call for symbols |
| [scan-spin](scan-spin.md) | fixed | Two callers could spin on a helper's lock | `two_callers_that_wait_for_a_third_ones_read_are_both_served` | none |
| [change-17](change-17.md) | fixed | After the rate was lowered, the scrub held up repair | `a_share_that_is_paid_after_the_rate_has_fallen_holds_up_nobody` | none |
| [change-18](change-18.md) | fixed | Reading back starved the rebuild on hard disks | `reading_back_leaves_the_disk_to_a_repair_that_is_reading` | 16 MB of memory |
| [change-19b](change-19b.md) | fixed | Healing two epochs' rot outlasted the bound | `healing_two_epochs_of_rot_at_once_makes_no_change_late` | near the bound, repair's reads bypass the cache |
| [C7](C7.md) | fixed | By arithmetic, a storm on the grid asked more seeks of hard disks than the bound had | `the_bound_has_time_for_a_hard_disks_seeks_in_a_storm_on_the_grid` | the bound counts them |
| [change-19](change-19.md) | fixed | Healing left no time for reading back | `healing_rot_leaves_the_helpers_time_to_read_back` | near the bound, repair has a tenth of the rate |
| [change-22](change-22.md) | fixed | Sound holders were given up on for want of time to read back | `a_helper_whose_disk_is_never_idle_has_read_back_by_the_bound` | a slow disk that stays can make a change late |
| [change-23](change-23.md) | fixed | Under Red Stuff, the loss of a whole column made a change late | `the_loss_of_a_whole_column_makes_no_change_late` | one more call; survivors decode for the checksums |
| [F1f](F1f.md) | fixed | A node at the address of one that lost power could never be called | `a_node_can_be_called_at_the_address_of_one_that_went_silently` | a few handshakes |
| [F1g](F1g.md) | fixed | A node at the address of a holder that had lost power was taken for failed | `it_is_reached_though_a_call_for_the_last_owner_waits_on_that_connection` | a call may be sent twice |
| [moved-holder](moved-holder.md) | fixed | On the grid, a holder at a new address couldn't heal for a minute | `a_holder_that_has_moved_is_served_at_its_next_call` | one more field in a call |
| [demo](demo.md) | fixed | The README's first command didn't run | none: run by hand | none |
| [undone-retirement](undone-retirement.md) | fixed | A node exited just after its retirement was undone | `a_node_whose_retirement_is_undone_is_not_disowned_by_a_coordinator_that_is_behind` | none |
| [simulator-1](simulator-1.md) | fixed | A busy helper forgot its symbols | `a_helper_is_idle_only_from_the_end_of_its_last_call` | none |
| [simulator-6](simulator-6.md) | fixed | New holders received 1.3 times what they stored | `new_holders_receive_little_more_than_they_store_whichever_leavers_crash` | one more term on the network |
| [simulator-6b](simulator-6b.md) | fixed | The same, at a few KB/s | `new_holders_receive_little_more_than_they_store_however_low_the_rate` | none from 64 KB/s |
| [store-7](store-7.md) | fixed | Flash opened as `hdd` stopped repairing | `a_release_does_not_stop_repairs_after_a_change_from_flash_to_hdd` | holes are punched back to back |
| [store-9](store-9.md) | fixed | On hard disks deletions held repair up | `repairs_wait_neither_for_removals_of_other_slivers_nor_for_their_space` | an upload waits behind a step of each |
| [storm-1](storm-1.md) | fixed; the workload `hard-disks` has yet to pass at full size | On hard disks Red Stuff missed its bound | `a_hard_disk_is_scanned_in_one_request_for_neighbouring_extents` | editors wait behind repair more often |
| [storm-2](storm-2.md) | fixed | The bound took an untimed disk for fast | `the_disks_have_been_timed_before_a_change_with_data_is_planned` | 1.6% more I/O; longer bounds on slow disks |
| [C4](C4.md) | fixed | The bound went by no disk's writes | `a_disk_is_timed_by_the_repairs_that_it_stores` | slow writes lengthen all of T |
| [recovery-6c](recovery-6c.md) | fixed; not run at size | A rebuild's change had no time for the record of edits | `the_change_that_a_rebuild_begins_has_time_for_the_record` | a longer bound; a scan of the record |
| [ledger-5](ledger-5.md) | fixed; not run at 40 PB | New holders' lookups swamped the ledger | `a_successor_that_copies_needs_no_lookup_in_the_ledger` | a new call to the holders that stay |
| | | **Fixed: clusters and ledgers** | | |
| [outside-2](outside-2.md) | fixed | A new cluster was founded over a lost ledger | `local_up_founds_no_cluster_over_a_lost_ledger` | fields; a wrong token gets 503 at epoch 0 |
| [ops-1](ops-1.md) | fixed | The first `local up` deleted blobs that it had certified | `a_first_local_up_that_is_interrupted_keeps_what_it_has_certified` | none |
| [ops-2](ops-2.md) | fixed | A sound ledger was condemned after its server had come up empty | `another_clusters_ledger_is_neither_read_nor_changed` | none |
| [ops-3](ops-3.md) | fixed | A new coordinator beside an old one ruined the ledger | `a_ledger_is_not_migrated_under_an_earlier_program` | a migration, which stops every coordinator |
| [ops-7](ops-7.md) | fixed | A gateway kept an empty cluster's view | `all_goes_on_without_a_restart_when_the_ledger_is_back_in_place_of_an_empty_one` | 16 bytes a call |
| [fleet-2](fleet-2.md) | fixed | Commands on a copy of a local directory worked on the original | `no_command_on_a_copy_of_a_running_cluster_touches_the_original` | none |
| [stranger](stranger.md) | fixed | A node that started under another cluster's ledger ended | `a_node_that_starts_under_another_clusters_ledger_joins_when_its_own_is_back` | none |
| [fleet-3](fleet-3.md) | fixed | A role's file took `rack` or `grace`, and ignored it | `a_role_refuses_a_setting_that_it_would_ignore` | roles can't share a file |
| [fleet-8](fleet-8.md) | fixed | The documented `pg_dump` emptied the last backup | `the_documented_dump_harms_no_earlier_one_while_the_ledger_is_away` | none |
| [net-6](net-6.md) | fixed | A commit whose wait for the standby was cancelled passed for replicated | `a_commit_whose_wait_for_a_standby_is_cancelled_proves_nothing` | none |
| [net-7](net-7.md) | fixed | A start dropped the live ledger's tables, once its user had a schema | `a_new_schema_does_not_hide_the_ledger` | none |
| [rebuild-1](rebuild-1.md) | fixed | After a failover, reads went to the old primary | `neither_a_start_nor_a_read_goes_to_a_deposed_primary` | a start may wait a second |
| [revive-3](revive-3.md) | fixed | A coordinator stayed with a primary that had come up empty | `a_primary_that_came_up_empty_is_left_for_a_standby_that_is_promoted` | none |
| [fleet-4](fleet-4.md) | fixed | "Can unplug" named the machine that had the ledger | `a_machine_that_has_another_role_is_not_safe_to_unplug` | none |
| [racks-3](racks-3.md) | fixed | The same, if its node went by an address | `a_machine_that_has_another_role_is_not_safe_to_unplug` | a field in `Announce` |
| [fleet-5](fleet-5.md) | fixed | A node stored another cluster's slivers as its own | `a_cluster_with_the_same_secret_has_neither_its_slivers_nor_its_certificates_taken` | a field in `Put` |
| [racks-4](racks-4.md) | fixed | With one join secret for two clusters, `health` and `fsck` counted the slivers of a machine that had moved | `a_cluster_with_the_same_secret_has_neither_its_slivers_nor_its_certificates_taken` | 24 bytes in a handshake |
| [access-9](access-9.md), words-8 | fixed | `verify` passed another cluster's certificate | `a_cluster_with_the_same_secret_has_neither_its_slivers_nor_its_certificates_taken` | none |
| [fleet-6](fleet-6.md), admin-3 | fixed | `scripts/fleet`'s third ledger fell behind for good | `a_standby_that_can_no_longer_catch_up_is_copied_anew` | room for a second copy |
| [fleet-7](fleet-7.md) | fixed | `scripts/fleet up DIR DIR` emptied the configuration, and so dropped TLS | `it_neither_empties_its_own_files_nor_ignores_a_setting` | none |
| [admin-4](admin-4.md) | fixed | `scripts/fleet` overrode `domain` in `node.toml` | `it_neither_empties_its_own_files_nor_ignores_a_setting` | such keys are refused |
| [admin-2](admin-2.md) | fixed | An interrupted local command left processes that nobody knew of | `a_local_command_that_is_killed_leaves_no_process_that_the_directory_lacks` | none |
| [admin-5](admin-5.md) | fixed | After a power cut `scripts/fleet`'s ledger took another process for its server | `a_lost_primary_is_succeeded_and_an_empty_machine_takes_its_place` | none |
| [admin-6](admin-6.md) | fixed | A ledger machine whose clock was ahead kept certificates that nobody took | `a_lost_primary_is_succeeded_and_an_empty_machine_takes_its_place` | none |
| | | **Fixed: the command line and S3** | | |
| [tiller-3](tiller-3.md) | fixed | `put --mhl` refused a card whose first list had only C4 hashes | `a_file_needs_a_known_hash_in_some_generation` | none |
| [s3-1](s3-1.md), life-8 | fixed | A completion that failed after 2 s was a 200, which SDKs took for saved | `a_completion_that_waits_in_vain_for_the_ledger_gets_a_real_503` | a late error is a broken connection |
| [clients-3](clients-3.md) | fixed | Behind nginx, a gateway that died in a long completion gave a clean 200 | `a_completion_that_fails_after_its_early_200_ends_short_of_its_length` | none |
| [outside-3](outside-3.md) | fixed | `put a b` exited with 0 though `a` grew while `b` was being saved | `put_and_get_believe_neither_dates_nor_their_temporary_files` | none |
| [cli-7](cli-7.md) | fixed | `put` exited with 0 for a file that changed without getting a new date | `put_and_get_believe_neither_dates_nor_their_temporary_files` | `put` reads each file once more |
| [clients-6](clients-6.md) | fixed | `put -r *` saved standard input in place of a file called `-` | `put_lists_every_name_exactly_and_takes_no_file_for_standard_input` | none |
| [cli-2](cli-2.md) | fixed | `put -` saved zeros, and `get -o -` printed zeros, if the temporary disk dropped writes | `put_and_get_believe_neither_dates_nor_their_temporary_files` | `get -o -` syncs and rereads |
| [cli-1](cli-1.md) | fixed | After a failed sync, the next `get` said "verified" of a corrupt file | `get_puts_only_its_own_file_in_place_and_only_as_its_disk_has_it` | `get` reads its output back |
| [cli-6](cli-6.md) | fixed | `get` gave another `get`'s unfinished file the output's name | `get_puts_only_its_own_file_in_place_and_only_as_its_disk_has_it` | none |
| [clients-7](clients-7.md) | fixed | A power cut after `get` brought the old file back | `get_succeeds_only_once_its_file_and_its_folder_are_synced` | none |
| [life-1](life-1.md) | fixed | `restore A B C` stopped at its first error, and the others were deleted | `a_command_tries_all_its_arguments_and_exits_with_the_worst_code` | none |
| [cli-12](cli-12.md) | fixed | `rm --holder bob` dropped everybody's holds if a file of settings had `all` | `rm_of_one_holders_hold_drops_no_other_whatever_a_file_of_settings_says` | none |
| [cli-3](cli-3.md) | fixed | `put -r` printed one file's ID beside another file's path | `put_lists_every_name_exactly_and_takes_no_file_for_standard_input` | none |
| [restore-5](restore-5.md), disks-1 | fixed | Reads that failed during the scan made sound stripes "fragments" | `a_node_that_can_not_read_does_not_say_that_it_lacks_a_stripe` | a refused run lists again |
| [restore-2](restore-2.md) | fixed | An empty mount point stood for its end of a handoff | `an_empty_mount_point_does_not_stand_for_its_end_of_a_handoff` | a migration, new fields, a flag |
| [restore-3](restore-3.md) | fixed | A backup answered for a mount point that had once joined | `a_backup_does_not_answer_for_mount_points_that_once_joined` | none |
| [restore-1](restore-1.md) | fixed | A rebuilt ledger denied, and then deleted, what the old one confirmed after the scan | `it_does_not_finish_if_a_node_has_followed_a_ledger_since_the_scan` | 503 until another rebuild |
| [outside-1](outside-1.md) | fixed | A rebuild pointed a blob at its discarded copy, on retired nodes | `no_blob_and_no_slice_is_left_with_a_retired_node` | leaving a node out repeats the count |
| [restore-6](restore-6.md) | fixed | A rebuild of a full fleet made retired nodes the only holders of their old shards | `nor_in_a_fleet_that_is_too_full_for_any_plan` | none |
| [rebuild-2](rebuild-2.md), ops-5, admin-1, leads-4, leads-8 | fixed | A rebuild that lacked an earlier join secret had the nodes delete their record of edits | `edits_are_believed_under_every_join_secret_that_the_nodes_remember` | none |
| [restore-7](restore-7.md), revive-1 | fixed | The row of an overwrite that was never answered deleted a confirmed name in a later rebuild | `an_overwrite_that_was_never_confirmed_deletes_no_name_when_its_blob_has_gone` | none |
| [rebuild-3](rebuild-3.md), ops-6 | fixed | `ledger rebuild --dir` brought a revoked admin's token back | `what_a_rebuild_gives_up_is_not_denied_and_comes_back_with_its_disks` | a new token |
| [rebuild-6](rebuild-6.md), restore-8 | fixed | A rebuild brought back blobs that were deleted long ago | `a_blob_that_the_backup_has_as_deleted_comes_back_only_for_a_later_edit` | none |
| [restore-9](restore-9.md) | fixed | The change that a rebuild began ran out of time, and gave up on every node | `the_change_begins_when_the_rebuild_ends` | none |
| [rebuild-4](rebuild-4.md), rebuild-5 | fixed | The loss of a stripe that a rebuild had shared named no blob, and never ended | `blobs_that_begin_alike_each_get_a_stripe_of_their_own` | such stripes are copied |
| [leads-3](leads-3.md) | fixed | A rebuild called the leavers that it had left out retired | `leavers_that_may_have_what_is_missing_do_not_pass_for_retired` | none |
| [revive-2](revive-2.md) | fixed | `put` never uploaded a large blob that a rebuild had given up | `what_a_rebuild_gives_up_is_not_denied_and_comes_back_with_its_disks` | none |
| [revive-5](revive-5.md) | fixed | `status` offered nodes that kept a rebuild's fragments for unplugging | `no_node_is_offered_for_unplugging_while_it_may_keep_fragments_of_a_lost_blob` | none |
| [revive-7](revive-7.md) | fixed | A node that turned up for a second rebuild got no shard | `a_node_that_has_only_been_replaced_gets_slices_again` | none |
| [recovery-2h](recovery-2h.md), restore-4 | fixed | Newcomers that missed their switch stood for their shards in a rebuild | `newcomers_that_missed_their_switch_do_not_stand_for_their_shards` | none |
| [cli-8](cli-8.md) | fixed | `put -r` and `get` sent everything again after an interruption | `put_sends_no_small_file_twice_and_get_keeps_what_it_has_when_it_is_refused` | one more request for a small file |
| [cli-9](cli-9.md) | fixed | `put` failed for good after it had been suspended for two minutes | `a_timeout_or_a_limit_on_requests_may_pass_even_if_that_cannot_be_logged` | none |
| [cli-13](cli-13.md) | fixed | `put` and `get` panicked in an outage if their log could not be written | `a_timeout_or_a_limit_on_requests_may_pass_even_if_that_cannot_be_logged` | none |
| [cli-14](cli-14.md) | fixed | `token revoke` said "revoked" when a proxy had only redirected it | `no_proxy_or_cache_can_say_done_or_not_found` | one header |
| [cli-11](cli-11.md) | fixed | A 404 that was about no blob made `get` exit with 3 | `no_proxy_or_cache_can_say_done_or_not_found` | none |
| [cli-4](cli-4.md) | fixed | A browser said for ever that a revived blob was deleted | `test_no_cache_may_answer_in_a_gateways_place` | none |
| [cli-5](cli-5.md) | fixed | Behind nginx, a fixity report that was cut short ended with exit 0 | `a_long_report_is_never_sent_so_that_a_cut_could_pass_for_its_end` | a long report is refused in HTTP/1.0 |
| [s3-2](s3-2.md) | fixed | A copy took another object if a space in its source was sent as `+` | `test_a_plus_in_a_copys_source_is_a_space` | none |
| [s3-3](s3-3.md) | fixed | A 304 announced a body that never came | `test_not_modified_announces_no_body` | none |
| [s3-8](s3-8.md) | fixed | Metadata lost the text between two encoded words | `test_metadata_comes_back_as_it_was_sent` | none |
| [s3-9](s3-9.md) | fixed | Weak ETags, lists and `*` were misjudged, and a batch delete of an emoji was refused | `test_weak_tags_lists_and_stars` | none |
| [clients-8](clients-8.md) | fixed | A link that signed its body's SHA-256 took any other bytes | `test_a_hash_that_a_link_signs_is_checked_or_refused` | none |
| [clients-11](clients-11.md) | fixed | An upload with `Transfer-Encoding: gzip, chunked` was certified as the compressed bytes | `test_the_http_api_obeys_or_refuses_too` | ignored headers are refused |
| [clients-12](clients-12.md) | fixed | A refused upload that took over 2 s to send never got its 503 | `test_a_refusal_reaches_a_client_that_sends_slowly_before_it_reads` | none |
| [clients-4](clients-4.md) | fixed | Behind HAProxy, a put that was refused before its body spoiled the client's next request | `test_only_its_connections_end_ends_the_refusal_of_a_body_that_will_not_come` | none |
| [clients-13](clients-13.md) | fixed | `put` could never save a large file behind a near proxy that buffers | `an_upload_that_has_stalled_once_gets_the_time_that_a_proxy_could_take_to_pass_it_on` | a second stall is noticed late |
| [clients-14](clients-14.md) | fixed | Attributes within the limits were refused | `test_attributes_within_the_limits_are_stored` | none |
| [wire-1](wire-1.md) | fixed | Two `get`s into a shared folder wrote into one file | `two_gets_that_share_a_partial_file_do_not_spoil_it` | none |
| [wire-2](wire-2.md) | fixed | `put` exited with 0 for a file that was still growing, on a share that caches attributes | `put_asks_a_share_anew_how_its_files_are` | none |
| [wire-3](wire-3.md) | fixed | On a slow line `put` starved its own probe, and never finished | `a_probe_that_waits_behind_an_uploads_own_bytes_does_not_end_it` | none |
| [wire-4](wire-4.md) | fixed | The console showed one blob's health under another's ID | `a_slow_answer_about_one_blob_is_not_shown_for_the_next` | none |
| [wire-5](wire-5.md) | fixed | AWS's CRT client could not download an empty object | `test_a_range_of_an_empty_object_is_told_its_size` | none |
| [wire-6](wire-6.md) | fixed | `put` gave up at a second hiccup, though it had been sending in between | `a_try_that_was_sending_starts_the_time_again_but_not_for_ever` | none |
| [names-1](names-1.md) | fixed | `put -r` exited with 0 without a folder that it could not list, if that had gone by the end | `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out` | none |
| [names-4](names-4.md) | fixed | An `UploadPartCopy` that took over 60 s could never succeed | `a_slow_copy_of_a_part_keeps_its_client_waiting` | a late error is a broken connection |
| [wire-7](wire-7.md) | fixed | Links that boto3 makes were refused | `test_a_link_may_be_for_a_bucket` | none |
| [slivers-5](slivers-5.md) | fixed | `fsck` passed a node whose disk had refused all its reads, once that node had restarted | `a_node_answers_from_memory_only_for_what_it_has_read_in_the_job` | fields in `Check`, `SliceCheck` and `ScrubRecord`; a slice that arrives during a job is read a page at a time, with more seeks |
| [slivers-6](slivers-6.md) | fixed | `fsck` passed a node that restarted during the job, without the rest of its disk being read | `a_node_answers_from_memory_only_for_what_it_has_read_in_the_job` | none more |
| [leads-5](leads-5.md) | fixed | `fsck` passed a rotten released copy that a change gave back during the job | `a_node_answers_from_memory_only_for_what_it_has_read_in_the_job` | none more |
| [words-5](words-5.md) | fixed | `fsck --nodes` of a leaver checked nothing, and exited with 0 even if its disk was dead | `a_leaver_is_checked_for_what_it_has_yet_to_hand_over` | `fsck` exits with 1 while a previous holder is away |
| [leads-2](leads-2.md) | fixed | After a power cut an `fsck` job ended at once, and listed every blob as unreadable | `a_job_waits_for_a_fleet_that_is_off` | beyond f a job takes up to an hour longer, and with every node off it doesn't end |
| [words-3](words-3.md) | fixed | `fsck ID` said that a certified blob was never certified, on a restored ledger | `a_ledger_restored_while_everything_is_down_is_noticed` | one round to the nodes |
| [words-4](words-4.md) | fixed | `fsck` of a bucket or of IDs said "0 unreadable" of blobs on dead disks | `a_blob_on_disks_that_refuse_their_reads_is_unreadable_in_every_scope` | none |
| [words-6](words-6.md) | fixed | With over 2f shards dead, `status` named no lost blob, and `ShardtideDataLost` never fired | `status_names_a_blob_whose_nodes_are_dead` | reads of the ledger, beyond 2f only |
| [leads-6](leads-6.md) | fixed | `status` named no lost blob if an older unfinished upload was lost too | `unfinished_uploads_hide_no_lost_blob` | a field in `Vitals`, and the call `ListLost` |
| [life-7](life-7.md) | fixed | A gateway that was cut off from the coordinators went on serving a deleted blob, once the oldest nodes had retired | `nodes_that_have_retired_are_no_witnesses_that_a_blob_exists` | a gateway that stays cut off until all the holders that it knows have left serves nothing |
| [life-5](life-5.md) | fixed | A hold, a second upload or an S3 copy made a gateway forget a blob, so it was refused when the ledger was away | `a_hold_does_not_make_a_gateway_forget_a_blob` | one lookup in such an upload |
| [life-6](life-6.md) | fixed | A gateway never remembered a blob of many stripes, so it was refused when the ledger was away | `the_largest_blob_is_remembered` | lookups share one lock |
| [words-7](words-7.md) | fixed | `/readyz` said ready while every upload was refused | `a_gateway_is_ready_only_for_what_the_nodes_would_do` | the call `GetFitness` |
| [names-5](names-5.md) | fixed | A gateway that could list nothing, and couldn't say 404, stayed ready for reads | `a_gateway_is_ready_only_for_what_the_nodes_would_do` | see names-5b |
| [names-5b](names-5b.md) | fixed | When over f shards crashed, no gateway was ready for reads | `it_stays_ready_for_reads_while_nodes_that_have_crashed_come_to_count_as_dead` | a cut-off gateway is noticed later |
| [names-3](names-3.md) | fixed | A gateway whose clock was out was ready, refused all signed S3 requests, and served expired links | `an_outvoted_clock_is_named_and_changes_nothing` | none |
| [clients-10](clients-10.md) | fixed | `stat` showed 100 of a blob's names as if they were all | `a_list_of_names_that_is_cut_says_so` | two fields |
| [words-9](words-9.md) | fixed | `stat` and `fsck --findings` cut their lists of names without saying so | `a_list_of_names_that_is_cut_says_so` | two fields |
| [leads-9](leads-9.md) | fixed | `bench --history` exited with 0, with every line `kept`, though it couldn't read its blobs back | `a_bench_that_could_not_read_its_blobs_back_has_broken_a_promise` | none |
| [plan-4](plan-4.md) | fixed | A gateway whose uploads filled its link failed both `/readyz` and `/readyz/reads` | `a_probe_counts_against_its_node_if_it_fails_and_not_if_it_is_late` | none |
| [plan-5](plan-5.md) | fixed | `status` called blobs lost that every gateway could read, when nodes only couldn't reach a coordinator | `no_blob_is_called_lost_while_a_gateway_reaches_its_dead_nodes` | a field in `Announce` and in `status`; a loss shows only once the gateways have noticed too |
| [plan-6](plan-6.md) | fixed | `fsck --nodes` of a sound node hung while over 2f shards were away | `a_sound_node_passes_while_too_few_others_are_up_to_vouch` | none |
| [report-leads](report-leads.md) | two fixed | The leads that the tests of reports left | – | – |
| [client-leads](client-leads.md) | fixed, but three | The leads that the tests of the command line and S3 left | – | – |
| [access-leads](access-leads.md) | fixed, or left | The leads that the tests of access and of the network left | – | – |
| | | **Breaks no promise** | | |
| [F2](F2.md), D7 | the takedown is fixed | What a token's role allows: deleting any name, undoing a takedown, using up a gateway | `no_writer_undoes_an_admins_rm_of_all_holds` | a statement for each new reference |
| [A5](A5.md) | no promise broken | Old copies are released before a successor's fault has shown; a compaction's file is committed unread | – | – |
| [E7](E7.md) | no promise broken | Deleted bytes stay on hard disks, and behind an open upload | – | – |
| [not-reclaimed](not-reclaimed.md) | no promise broken | After a purge, a hard disk's log is most of what a small node uses | – | – |
| [C8](C8.md) | no promise broken | A change finishes by giving up on slow holders, or without stripes that are lost | – | – |
| [full-disks](full-disks.md) | no promise broken | A change can take all the shards of a node whose disk is full | – | – |
| [E3](E3.md) | no promise broken | A firewall that spares open connections, and a disk that keeps losing a little, go unnoticed | – | – |
| [E6](E6.md) | no promise broken | One lost stripe stops the scrub's dates for its whole volume | – | – |
| [D3](D3.md) | not reproduced | A gateway refused for 100 s after a pause | – | – |
| [D4](D4.md) | no promise broken | Stalls of 7 to 17 s on slow disks and after a power cut. One on a saturated machine is [C6](C6.md) | – | – |
| [D5](D5.md) | no promise broken | A failover can outlast the 15 s that uploads wait | – | – |
| [D12](D12.md) | fixed | A node's live sets grow for ever, and the margin is negative while a whole fleet loads them | `a_node_that_starts_loads_no_row_for_each_lease_that_has_been_emptied` | sparse leases are not merged |
| [D13](D13.md) | no fault found | A coordinator vanished, connections were refused after a restore, and a failure's record was lost. Each likely cause has been mended | `a_gateway_keeps_its_port_or_says_that_it_has_moved` | – |
| [read-all](read-all.md) | the test was wrong | A test read a blob that its own load had deleted | – | – |
| [B4](B4.md) | fixed | A rebuild brought back deleted blobs | – | – |
| [rebuilt-hold](rebuilt-hold.md) | fixed | After any rebuild, deleting an older object freed nothing | – | – |
| [B5](B5.md) | no promise broken | A rebuild stops the whole fleet, for days at 40 PB by arithmetic | – | – |
| [recovery-8e](recovery-8e.md) | no promise broken | S3 reads get 503 while over 2f shards of volume 0 are on dead newcomers | – | – |

## Found in 0.2.0 and since

Each page has the tests and the cost. The [README](../../README.md#known-issues) also lists the open ones that have no page yet.

| ID | state | what |
| --- | --- | --- |
| [audit-1](audit-1.md) | fixed | `get -r` leaves an empty file with its old date |
| [audit-2](audit-2.md) | fixed | a suspended `put --to` takes effect again, over a later master |
| [audit-3](audit-3.md) | partly fixed | `undelete`, run again, exits with 0 for an edit that no node has |
| [back-1](back-1.md) | fixed | after a purge, `undelete` brings back drafts |
| [back-2](back-2.md) | fixed | `undelete` passes over a master that 0.2.0 has hidden |
| [back-3](back-3.md) | fixed | `undelete --since` gives what the key didn't have then |
| [backup-1](backup-1.md) | fixed | a stale copy's CreateBucket wiped a bucket's settings in a rebuild |
| [backup-2](backup-2.md) | fixed | a second rebuild put a plain bucket under a lock for compliance |
| [backup-3](backup-3.md) | fixed | a stale copy's lifecycle rule removed a current master |
| [backup-4](backup-4.md) | fixed | lowering least-grace on a restored ledger undid the confirmed retention |
| [backup-5](backup-5.md) | fixed | a put that froze with the old ledger replaced a later master |
| [backup-6](backup-6.md) | fixed | a second rebuild enabled the lifecycle rules again |
| [backup-7](backup-7.md) | fixed | with no backup, a rebuild dropped names and locks unasked |
| [backup-8](backup-8.md) | fixed | the upgrade locked a fleet of 6b9345b out of its ledger |
| [backups-stop](backups-stop.md) | fixed | the ledger's backups stop when it outgrows a sixth of its disk |
| [book-2](book-2.md) | no bug | a gateway whose clock is an hour out refuses a retry with 403 |
| [cellar-1](cellar-1.md) | fixed | a rebuild with a fast clock dates every later check in the future |
| [cellar-2](cellar-2.md) | fixed | one malformed certificate in the machine's bundle keeps a coordinator from its ledger |
| [ci-1](ci-1.md) | fixed | a sliver that was claimed after a failed sync was gone after a power cut |
| [clicks-1](clicks-1.md) | fixed | Start the change gives a change another bound than its preview told |
| [clicks-2](clicks-2.md) | fixed | a button stays dead for as long as an editor keeps clicking it |
| [commit-1](commit-1.md) | fixed | a paused machine with the first nine nodes deleted a later master |
| [commit-2](commit-2.md) | fixed | a pause went unnoticed if the nodes that told the time had stopped |
| [commit-3](commit-3.md) | fixed | a step of one machine's clock made every gateway unready |
| [commit-4](commit-4.md) | fixed | a scoped token read nothing while the ledger was down |
| [commit-5](commit-5.md) | fixed | a change of metadata brought back tags that had been replaced |
| [commit-6](commit-6.md) | fixed | a held-up delete passed later edits of its key |
| [commit-7](commit-7.md) | fixed | a 412 said that a file was saved, of which the nodes had no mark |
| [commit-8](commit-8.md) | fixed | a silent ledger stalled reads of known blobs, and got them refused |
| [commit-9](commit-9.md) | fixed | a held-up delete removed what a later `put` had called saved |
| [commit-10](commit-10.md) | fixed | after an outage, a coordinator's date passed for a pause |
| [control-key](control-key.md) | open | a key with a control character makes a listing invalid XML |
| [copy-1](copy-1.md) | fixed | a held-up removal of a version takes a restored master from the copy |
| [copy-2](copy-2.md) | fixed | a copy with versioning shows a renamed master under no name |
| [copy-3](copy-3.md) | fixed | `fsck`, `fixity` and `get -r` miss a file whose rename is undone by its versions |
| [copy-4](copy-4.md) | fixed | CopyObject carries a false ETag onto the key that had it |
| [copy-5](copy-5.md) | fixed | `get -r` takes an overwritten file for a moved one |
| [copy-6](copy-6.md) | fixed | with scoped tokens, `mirror --delete` removes the last copy of a renamed file |
| [copy-7](copy-7.md) | fixed | a loss under another prefix keeps a new master from the copy |
| [courier-1](courier-1.md) | fixed | a held-up delete removes a file that the page has called saved |
| [courier-2](courier-2.md) | fixed | one busy editor makes an idle gateway unready |
| [courier-3](courier-3.md) | fixed | restoring a lost master changes its ETag, and drops its checksum |
| [courier-4](courier-4.md) | fixed | `put -r` says "not tried" of files that it has overwritten |
| [courier-5](courier-5.md) | fixed | the page lists a noncurrent `null` version twice |
| [courier-6](courier-6.md) | fixed | the page gives a resumed file the date of an earlier cut |
| [courier-7](courier-7.md) | fixed | `undelete` refuses a second choice by date |
| [courier-8](courier-8.md) | fixed | one slow put keeps other tokens' large uploads out |
| [courier-9](courier-9.md) | fixed | a large answer is cut while it is being read |
| [csv-formula](csv-formula.md) | fixed | a spreadsheet could run a key of the fixity report |
| [D7](D7.md) | fixed | one token held all the memory for XML |
| [deep-1](deep-1.md) | fixed | a node that dies during a rebuild leaves a deleted blob lost, and the fleet beyond f |
| [deep-2](deep-2.md) | partly fixed | a paused machine with most of the nodes deletes a later master |
| [deep-3](deep-3.md) | fixed | a fast machine with most of the nodes ends others' tokens, and makes one for a month |
| [deep-3b](deep-3b.md) | fixed in part | links and expiring tokens get 503, though one machine has the shards for a read |
| [door-1](door-1.md) | fixed | ten parts at a time starved beside single parts |
| [door-2](door-2.md) | fixed | a gateway that refused a site's one token was ready |
| [door-3](door-3.md) | fixed | one stalled request kept another token's XML out |
| [echo-1](echo-1.md) | fixed | a deleted file that expires at the copy first is added again |
| [echo-1b](echo-1b.md) | fixed | a file that is saved over expired markers is deleted at the copy, and copied again |
| [mirror-back](mirror-back.md) | fixed | the mirror puts an old draft over the second site's master |
| [users-1](users-1.md) | fixed | the token for Prometheus reads every master |
| [users-2](users-2.md) | fixed | a master that three changes had read back was "not checked yet" |
| [lost-switch](lost-switch.md) | fixed | a failover that lost a fresh switch needed a scan |
| [old-term-key](old-term-key.md) | fixed | an edit hung for 15 s just after a catch-up |
| [tokens-said-dropped](tokens-said-dropped.md) | fixed | after a catch-up, a scan said that tokens were dropped |
| [stale-hold](stale-hold.md) | fixed | a rebuild was refused for a blob that had been deleted |
| [users-6](users-6.md), users-8 | fixed | a scope's refusal misleads, a slip in one passes, and `stat` takes no key |
| [echo-2](echo-2.md) | fixed | after a rebuild, `undelete --since` beyond the grace brings back another value |
| [edges-1](edges-1.md) | fixed | a retry of AWS's SDK for PHP undoes a later write |
| [edges-2](edges-2.md) | fixed | a confirmed event hold protects nothing |
| [edges-3](edges-3.md) | fixed | a form with two files saves one, and succeeds |
| [edges-4](edges-4.md) | fixed | a new scoped token undeletes an earlier owner's bucket |
| [edges-5](edges-5.md) | fixed | `stat` names a key that has other bytes |
| [edges-6](edges-6.md) | fixed | an escape that isn't UTF-8 names another key |
| [edges-7](edges-7.md) | fixed | a hundred ordinary rules are `MalformedXML` |
| [edges-8](edges-8.md) | fixed | a batch delete is overtaken by itself |
| [failover-1](failover-1.md) | fixed | a primary that was paused took the lead back |
| [failover-2](failover-2.md) | fixed | a primary that was cut off promoted itself over its successor |
| [failover-3](failover-3.md) | fixed | stalled storage for backups froze `fleet up` |
| [failover-4](failover-4.md) | fixed | no backup from before a new password could be restored |
| [failover-5](failover-5.md) | fixed | after a clean stop, two standbys never started the ledger |
| [failover-6](failover-6.md) | fixed | `shardtide-setup` started nothing on a machine with a failed disk |
| [failover-7](failover-7.md) | fixed | `shardtide-setup` said "running" of roles that refused their settings |
| [failover-8](failover-8.md) | fixed | a failover promoted a standby that lacked commits |
| [failover-9](failover-9.md) | fixed | a standby that crashed while it was copied never came up |
| [failover-10](failover-10.md) | fixed | the manual's restore failed on new machines |
| [failover-11](failover-11.md) | fixed | no standby was promoted in a burst of WAL |
| [failover-12](failover-12.md) | fixed | a rolling restart went on past a node that had not come back |
| [failover-13](failover-13.md) | fixed | `status` was silent about a dead etcd |
| [fill-zero](fill-zero.md) | fixed | after an early deletion `fill` showed 0% |
| [first-memos](first-memos.md) | open | a ledger that is lost in a cluster's first second needs `--abandon-volumes` |
| [folder-2](folder-2.md) | fixed | a name that is not UTF-8 hung the page, or was saved as another |
| [form-filename](form-filename.md) | fixed | `${filename}` was read as XML in a form's tags, and filled in only once |
| [form-unnamed](form-unnamed.md) | fixed | a form's second file was dropped if its name was empty |
| [front-1](front-1.md) | fixed | a repeated put that asks for less avoids the default for compliance |
| [front-2](front-2.md) | fixed | an event calls a lock for compliance governance |
| [front-3](front-3.md) | fixed | any request can have the access log name a copy's source |
| [front-4](front-4.md) | fixed | a suspended `put --to` of a saved draft replaces a later master |
| [front-5](front-5.md) | fixed | a suspended `put --to` of a large file undoes a later deletion, or later tags |
| [front-6](front-6.md) | fixed | the retry of a plain `put` undoes a later `rm` |
| [front-7](front-7.md) | fixed | a blank in the ledger's URL hides its standbys |
| [front-8](front-8.md) | fixed | a scoped token's retried `put --to` replaces a later master |
| [front-9](front-9.md) | fixed | one lost answer stalls an upload of the editors' page |
| [full-delete](full-delete.md) | partly fixed | batches of deletes got 503 on full disks |
| [grid-1](grid-1.md) | fixed | the bound had no time for a node's many slivers of a small blob |
| [grid-2](grid-2.md) | fixed | on the grid, a rotten hard disk still filled up and didn't heal |
| [guess-1](guess-1.md) | fixed | a follower never sends a held version again, and shows no lag |
| [guess-2](guess-2.md) | fixed | `undelete` refuses the choice that it has offered |
| [guess-3](guess-3.md) | fixed | a marker that expires at the copy first doubles its locked masters |
| [guess-4](guess-4.md) | fixed | after a rollback, `mirror` says "in step" though the dates differ |
| [guess-5](guess-5.md) | fixed | after an outage, `undelete` refuses a date within the grace period |
| [guess-6](guess-6.md) | fixed | a heartbeat file stalls the mirror |
| [herald-1](herald-1.md) | fixed | an upload over unseen rot is confirmed, and can't be read |
| [herald-1b](herald-1b.md) | fixed | `put` skips a file whose blob has rotted unseen |
| [herald-2](herald-2.md) | fixed | `undelete --since` and `events --since` miss a delete that waited for the ledger |
| [herald-3](herald-3.md) | fixed | a coordinator's fast clock lets `undelete --since` reach beyond the grace |
| [herald-4](herald-4.md) | fixed | a fast coordinator that starts before the gateways dates the feed |
| [herald-5](herald-5.md) | fixed | `ledger rebuild` leaves no event |
| [history-1](history-1.md) | fixed | a grace runs out while no gateway reaches the nodes |
| [history-2](history-2.md) | fixed | a hidden version expires while its nodes are away |
| [history-3](history-3.md) | fixed | SQLite built on a commit whose sync had failed |
| [last-second](last-second.md) | fixed | an upload is certified though its stripes were lost just before its commit |
| [late-call](late-call.md) | partly fixed | a call that was never answered replaces a later master |
| [late-retry](late-retry.md) | fixed | a retry that comes an hour later, or after a rebuild, takes effect again |
| [lead-1](lead-1.md) | partly fixed | a deposed primary acknowledges commits that it never got |
| [lead-1b](lead-1b.md) | fixed | a deposed primary can't start if its successor is lost before the rewind ends |
| [ledger-lost](ledger-lost.md) | partly fixed | a primary with only PostgreSQL's port cut off wasn't replaced |
| [list-spelling](list-spelling.md) | fixed | a blank spoiled an address, and a capital split a rack |
| [hash-lists](hash-lists.md) | fixed | `put --mhl` passed a damaged delivery |
| [locked-lost](locked-lost.md) | open | a lost version that is locked forbids maintenance |
| [log-decoy](log-decoy.md) | fixed | any request could have the access log name a key of its choice |
| [lone-commit](lone-commit.md) | fixed | a new primary confirms commits alone while its checkpointer is held up |
| [long-query](long-query.md) | fixed | one long query slows every upload |
| [lost-over-readable](lost-over-readable.md) | fixed | the HTTP API puts a lost version over a readable one |
| [markers-count](markers-count.md) | fixed | a rule that keeps a version removes a key's only one |
| [merge-1](merge-1.md) | fixed | a rebuild undoes a least grace that was lowered during an upgrade |
| [merge-2](merge-2.md) | fixed | a stale copy's deletion removes what a 412 has called saved |
| [merge-3](merge-3.md) | fixed | until an upgrade is finished, a stale copy's deletion undoes a confirmed put |
| [merge-4](merge-4.md) | fixed | a stale copy's completion undoes a confirmed abort |
| [mirror-add](mirror-add.md) | fixed | with an `add` token, `mirror` says "in step" though it changed nothing |
| [mirror-gaps](mirror-gaps.md) | fixed | `mirror --follow` misses what happens to the copy |
| [mirror-rules](mirror-rules.md) | fixed | with one lifecycle rule at both sites, `mirror` adds expired versions again |
| [moving-1](moving-1.md) | fixed | `mirror --delete` removes the last copy of a renamed file |
| [moving-2](moving-2.md) | fixed | `put --to` took effect twice, over a newer write |
| [moving-3](moving-3.md) | fixed | an older upload completed over a confirmed `put --to` |
| [moving-4](moving-4.md) | fixed | an object is stored with other bytes' ETag |
| [public-16](public-16.md) | fixed | slow uploads shrink the largest object far below 1 TB |
| [public-17](public-17.md) | fixed | a completion starts from nothing at every try |
| [public-18](public-18.md) | fixed | `put` gets nowhere if requests are cut off before 24 MB |
| [public-19](public-19.md) | fixed | the commands ignore a site's proxy |
| [moving-5](moving-5.md) | fixed | `mirror` says "in step", though the ETag and the date differ |
| [moving-6](moving-6.md) | fixed | `mirror --follow --delete` brings back an overwritten draft |
| [moving-7](moving-7.md) | fixed | `get -r` exits with 0 for a skipped file that is not synced |
| [moving-8](moving-8.md) | fixed | `get -r` changes the date of a file outside its folder |
| [moving-9](moving-9.md) | fixed | on exFAT, `get -r` replaces a file of another name |
| [moving-10](moving-10.md) | fixed | an overtaken `put --to` started again, and overwrote the later upload |
| [moving-11](moving-11.md) | fixed | one false ETag keeps the mirror out of step for good |
| [new-voters](new-voters.md) | fixed | edits get 503 for 3 s after a change that replaces the fleet |
| [node-reads-all](node-reads-all.md) | open | one working node's secret reads every blob |
| [old-backup](old-backup.md) | fixed | with no recent backup a rebuild loses older names and locks |
| [old-rows](old-rows.md) | fixed | what a merge of two ledgers got wrong |
| [mirror-forgot](mirror-forgot.md) | fixed | after a gap in the edits the mirror could remove an old version at the copy |
| [one-address](one-address.md) | fixed | asynchronous replication behind a single address isn't noticed |
| [operator-1](operator-1.md) | fixed | a backup that turned up later lost its buckets' locks |
| [operator-2](operator-2.md) | fixed | the fleet deleted the backup that a rebuild says to start over with |
| [operator-3](operator-3.md) | fixed | after a rebuild, `undelete` sets a key's date back |
| [operator-4](operator-4.md) | fixed | a long rebuild used up the grace of deleted objects |
| [operator-5](operator-5.md) | fixed | a rebuild that started over kept the first one's stale settings |
| [operator-6](operator-6.md) | fixed | the newest backup was that of a ledger that had come up empty |
| [operator-7](operator-7.md) | fixed | the grace ran out while a restored ledger refused every request |
| [page-1](page-1.md) | fixed | a double click on Replace also overwrote the next file |
| [page-2](page-2.md) | fixed | a double click on Bring back also brought back the next file |
| [page-3](page-3.md) | fixed | Add a folder saves a name with a backslash under another name |
| [page-17](page-17.md) to page-24 | fixed | the editors' page said too little, or what wasn't so |
| [page-4](page-4.md) | fixed | a double click on an earlier version's Bring back left another version current |
| [page-5](page-5.md) | fixed | an ended or out-of-scope token got only "403 Forbidden" |
| [page-6](page-6.md) | fixed | a token with curly quotes locked the console's tab |
| [page-7](page-7.md) | fixed | the console hid the margin from a scoped token |
| [page-8](page-8.md) | fixed | an `add` token was told to resume another token's upload, and was then refused |
| [page-9](page-9.md) | fixed | a file that changed during its upload was blamed on permissions |
| [page-10](page-10.md) | fixed | a double click on Show more brought a deleted file back |
| [page-11](page-11.md) | fixed | Download gave other bytes than the certificate beside it |
| [page-12](page-12.md) | fixed | the same search missed a file that had arrived since |
| [page-13](page-13.md) | fixed | Replace all overwrote conflicts that couldn't be seen |
| [page-14](page-14.md) | fixed | Start the change could start another change than the one previewed |
| [page-15](page-15.md) | fixed | at a phone's width, Deleted files had one letter a line |
| [page-16](page-16.md) | fixed | some refusals were shown as raw codes |
| [page-back](page-back.md) | fixed | Back after Sign out showed a page that was still signed in |
| [page-late](page-late.md) | fixed | the page called a file saved whose completion had failed after its 200 |
| [page-replace](page-replace.md) | fixed | Replace failed for a file whose upload had been overtaken |
| [page-words](page-words.md) | fixed | the page waited for ever, and showed only a number |
| [parcel-1](parcel-1.md) | fixed | the page asks a gateway of 0.2.0 to confirm a file for ever |
| [parcel-2](parcel-2.md) | fixed | the page takes a removed version for the `null` one |
| [porter-1](porter-1.md) | fixed | a second rebuild lets the lost ledger's unanswered edits undo later ones |
| [porter-2](porter-2.md) | fixed | an edit that one rebuild has skipped takes effect in the next |
| [porter-3](porter-3.md) | fixed | a rebuild drops an object that `put` has found saved since the last one |
| [porter-4](porter-4.md) | fixed | after a rebuild, `status` has nothing to go while shards are rebuilt |
| [presumed-decode](presumed-decode.md) | fixed | one refused decode made a holder fetch whole stripes, and its change late |
| [public-1](public-1.md) | fixed | forms with accented file names overwrote each other |
| [public-13](public-13.md) | fixed | a standby that has missed two promotions is never copied anew |
| [public-2](public-2.md) | fixed | Terraform can't set a lifecycle rule |
| [public-3](public-3.md) | fixed | a form whose size limit was text was refused |
| [public-4](public-4.md) | fixed | a completion's `Location` was no URL |
| [public-5](public-5.md) | fixed | a space in a file's name cancelled the form's redirect |
| [public-6](public-6.md) | fixed | a slow put's lock outlasts its date |
| [public-7](public-7.md) | fixed | a form's tag in CDATA is stored empty |
| [public-8](public-8.md) | fixed | a token saved on Windows is reported as an outage |
| [public-9](public-9.md) | fixed | `verify` denies a certificate that has a byte order mark |
| [public-10](public-10.md) | fixed | an early SDK's legal hold is `MalformedXML` |
| [public-11](public-11.md) | fixed | a token for `30M` lasted thirty months |
| [r2-again-1](r2-again-1.md) | fixed | an older upload completes over a put that was excused |
| [r2-again-2](r2-again-2.md) | fixed | an older upload completes over a file that `put` found saved |
| [r2-again-3](r2-again-3.md) | fixed | polls of a lock file get its holder's renewals refused |
| [r2-again-4](r2-again-4.md) | fixed | two calls of boto3 are given one version |
| [r2-again-5](r2-again-5.md) | fixed | an overtaken `put --to` of known bytes overwrites the later upload |
| [r2-again-6](r2-again-6.md) | fixed | a batch delete that is retried across `upgrade --finish` deletes a later master |
| [r2-again-7](r2-again-7.md) | fixed | changes of a key's tags keep `put --to` out |
| [r2-plan-1](r2-plan-1.md) | fixed | a plan rebuilds more than it says that nodes send |
| [racks-full](racks-full.md) | open | nodes that are added to one rack don't get a full fleet out |
| [read-flood](read-flood.md) | fixed | a flood of whole reads on full processors leaves few served |
| [read-only-disk](read-only-disk.md) | fixed | a node didn't start on a disk that had gone read-only |
| [record-1](record-1.md) | fixed | `undelete` brings back tags that were replaced |
| [record-2](record-2.md) | fixed | steps of two nodes' clocks added up to a pause |
| [record-2b](record-2b.md) | fixed | a key's only writer was refused once half of the nodes' clocks had been stepped |
| [record-3](record-3.md) | fixed | delete markers come first in a page |
| [record-4](record-4.md) | fixed | a put that got `NoSuchBucket` replaced a later master |
| [record-5](record-5.md) | fixed | a second copy of a refused request took effect |
| [record-6](record-6.md) | fixed | a conditional put that nginx repeated got 412, though it had taken effect |
| [retry-after](retry-after.md) | fixed | the commands ignore `Retry-After` |
| [roll-1](roll-1.md) | fixed | a primary with an old disk keeps the lead, and erases both standbys' commits |
| [roll-2](roll-2.md) | fixed | a primary that has lost the end of its WAL keeps the lead |
| [roll-3](roll-3.md) | fixed | a new standby waits for minutes for its copy from a lost primary |
| [roll-4](roll-4.md) | fixed | a paused primary that led etcd takes the lead back, and erases commits |
| [same-part](same-part.md) | fixed | after a gateway's pause, `put` sent parts that were already saved three times |
| [S6](S6.md) | fixed | an upload whose parts are all saved gets 400, because a later one has passed it |
| [scribe-1](scribe-1.md) | fixed | the page brings a pruned draft back for a deleted master |
| [scribe-2](scribe-2.md) | fixed | `undelete --since` brings back an undelete that was withdrawn |
| [scribe-3](scribe-3.md) | fixed | `put --to` dates a large file by the end of its upload |
| [scribe-4](scribe-4.md) | fixed | in Firefox the page saves a mix of a file's old and new bytes |
| [scribe-5](scribe-5.md) | fixed | an empty file that is filled stalls the page's uploads |
| [scribe-6](scribe-6.md) | fixed | the page lists the current version as an earlier one |
| [scribe-7](scribe-7.md) | fixed | enabling versioning makes `mirror --delete` remove the copy's old values |
| [scribe-8](scribe-8.md) | fixed | a resumed `put --to` gives new bytes the date of the old |
| [scribe-9](scribe-9.md) | fixed | a resumed copy gets the date of its first try |
| [sexton-1](sexton-1.md) | fixed | before an upgrade is finished, a fast coordinator dates deletions |
| [sexton-2](sexton-2.md) | open | after a repeated upload, a gateway can't serve a known blob in an outage |
| [sexton-3](sexton-3.md) | fixed | repeated uploads of small files shut out a gateway's reads |
| [sexton-4](sexton-4.md) | fixed | a backup from between two rebuilds loses what the second found |
| [shared-token](shared-token.md) | open | the slower of two clocks with one token gets 503 |
| [short-pauses](short-pauses.md) | fixed | some pauses of a machine went unnoticed |
| [short-wal](short-wal.md) | fixed | a ledger server that has lost a little WAL leads while the other is away |
| [sick-ledger](sick-ledger.md) | fixed | a ledger server with a sick disk keeps its role, and uploads stop |
| [sites-1](sites-1.md) | fixed | a held-up delete removes a restored master from the copy |
| [sites-2](sites-2.md) | fixed | a second run puts a draft over the copy's master |
| [sites-3](sites-3.md) | fixed | `mirror --delete` passes on an earlier bucket's deletions |
| [sites-4](sites-4.md) | fixed | after a rebuild, `mirror --delete` empties keys that nobody left deleted |
| [sites-5](sites-5.md) | fixed | each run brings a deleted, locked file back |
| [sites-6](sites-6.md) | fixed | `fsck` of a bucket passes without reading a renamed file |
| [sites-7](sites-7.md) | fixed | moving in failed for objects of another storage class |
| [sites-8](sites-8.md) | fixed | in a suspended bucket, each overwrite restarts an old version's days |
| [sites-9](sites-9.md) | fixed | `mirror` says "in step" without a renamed master |
| [specs-1](specs-1.md) | fixed | a stalled log froze the gateway |
| [specs-2](specs-2.md) | fixed | a coordinator without the ledger kept `ShardtideMarginGone` firing |
| [specs-3](specs-3.md) | fixed | `sslrootcert` didn't shut out other authorities |
| [specs-4](specs-4.md) | fixed | with a stalled log, `fleet up` restarted nothing |
| [specs-5](specs-5.md) | fixed | an upload with no length was certified as an empty blob |
| [spindle-1](spindle-1.md) | fixed | a restart forgets rot that was found while writes failed |
| [spindle-2](spindle-2.md) | fixed | full flash gives up sound slivers, frees nothing, and doesn't heal |
| [standby-1](standby-1.md) | fixed | in an outage, a scoped token reads what has left its scope |
| [standby-2](standby-2.md) | fixed | a standby with an old disk is promoted, and erases the others' commits |
| [stress-1](stress-1.md) | fixed | some tokens' uploads in parts kept another token out |
| [stress-2](stress-2.md) | fixed | one busy bystander made a change late |
| [stress-3](stress-3.md) | fixed | a wait for a processor was called a hung disk |
| [stress-4](stress-4.md) | fixed | a listing of uploads outgrew a frame, and got 400 |
| [stress-5](stress-5.md) | fixed | one token's listings got another's refused |
| [stress-6](stress-6.md) | fixed | uploads in parts that had begun collapsed to nothing |
| [stress-7](stress-7.md) | fixed | a change of a small archive copied more than its plan said |
| [stress-8](stress-8.md) | partly fixed | under a mixed load a gateway exceeded its memory |
| [stress-8b](stress-8b.md) | open | a gateway with under about 400 MB exceeds its memory |
| [stripes-1](stripes-1.md) | partly fixed | one slow disk set the pace of a rebuild on the grid |
| [stripes-2](stripes-2.md) | fixed | reading a hard disk's log ignored the repair rate |
| [stripes-3](stripes-3.md) | fixed | slow disks were called hung, and a handoff became a rebuild |
| [stripes-4](stripes-4.md) | fixed | a node that was out of file descriptors panicked |
| [stripes-5](stripes-5.md) | fixed | uploads stayed down after 2f + 1 mark replicas were replaced |
| [stripes-6](stripes-6.md) | fixed | a change was late when a few large stripes were decoded |
| [stripes-7](stripes-7.md) | fixed | a change was late when one large master was rebuilt |
| [switchover-503](switchover-503.md) | fixed | a planned switchover gave reads 503 |
| [sync-gap](sync-gap.md) | fixed | nobody leads if the primary is lost while its synchronous standby changes |
| [tally-1](tally-1.md) | fixed | a scoped token's `put --to` takes effect again, over a later master |
| [tally-2](tally-2.md) | fixed | an `add` token's repeated put avoids a default for compliance |
| [tally-3](tally-3.md) | fixed | a token's `--longest-lock 2y` refuses a lock of two years |
| [tally-4](tally-4.md) | fixed | a listing of versions gives a false size while nodes are away |
| [tally-5](tally-5.md) | fixed | an `undelete` that a proxy repeats says that it left the key alone |
| [tally-6](tally-6.md) | fixed | a suspended `put --to` that only changed a date replaces a later master |
| [tally-7](tally-7.md) | fixed | a suspended `put --to` of a large file takes effect again |
| [tally-8](tally-8.md) | fixed | a grace runs out while full disks refuse `undelete` |
| [third-look-1](third-look-1.md) | fixed | among old and new gateways, `put --to` fails as superseded |
| [tokens-1](tokens-1.md) | fixed | one machine's slow clock revived an expired token |
| [tokens-2](tokens-2.md) | fixed | one machine's fast clock locked an object for ten years |
| [tokens-3](tokens-3.md) | fixed | a namesake token read an earlier token's upload |
| [tokens-4](tokens-4.md) | fixed | refused puts of an `add` token stop an `undelete` |
| [tokens-5](tokens-5.md) | fixed | a version 2 link for one folder listed the whole bucket |
| [public-14](public-14.md) | fixed | MinIO's SDKs couldn't read a listing of uploads |
| [public-15](public-15.md) | fixed | behind nginx, every retry of s5cmd got 403 |
| [public-20](public-20.md) | fixed | an early SDK couldn't complete an upload |
| [streamed-put](streamed-put.md) | fixed | ffmpeg's `-method PUT` exited with 0, and nothing was saved |
| [users-7](users-7.md) | fixed | some of S3's errors had no message |
| [tokens-6](tokens-6.md) | fixed | after an upgrade an admin's token could delete for good |
| [tokens-7](tokens-7.md) | fixed | an `add` token locked its upload, and another's blob, for 99 years |
| [tokens-8](tokens-8.md) | fixed | one token held all of a gateway's connections |
| [tokens-9](tokens-9.md) | fixed | a bare gateway took tokens over plain HTTP |
| [tokens-10](tokens-10.md) | fixed | a coordinator's slow clock hid a deletion from `--since` |
| [tokens-11](tokens-11.md) | fixed | one machine's fast clock ended others' tokens, and made one of an hour last a month |
| [tokens-12](tokens-12.md) | fixed | a scoped follower missed that its hold was dropped |
| [tokens-13](tokens-13.md) | fixed | the feed had a drop of a hold that never was |
| [tokens-14](tokens-14.md) | fixed | a suspended bucket removed a version with no event |
| [tokens-15](tokens-15.md) | fixed | a scoped token can't undo its own `rm` |
| [tokens-16](tokens-16.md) | fixed | a gateway that had just started believed one coordinator's clock |
| [tokens-17](tokens-17.md) | fixed | after one `put --to` through a fast machine, `aws s3 sync` skipped that file for a year |
| [tokens-18](tokens-18.md) | fixed | a copied part read an object that no log named |
| [tokens-also](tokens-also.md) | fixed | four ways round a lock, a scope or the log |
| [tools-1b](tools-1b.md) | fixed | an earlier upload in parts replaces a put that came just after a pause |
| [kept-waiting](kept-waiting.md) | fixed | a put got 503 because the cluster itself had been slow |
| [turn-flush](turn-flush.md) | fixed | the simulator demanded the follow-up of rot that was never there to find |
| [turn-share](turn-share.md) | fixed | a test took a turn's share of a small archive for an exact eighth |
| [undo-1](undo-1.md) | fixed | `mc undo -r` deletes the files that it should bring back |
| [undo-2](undo-2.md) | fixed | `undelete --since` puts a pruned version over the current one |
| [undo-3](undo-3.md) | fixed | `undelete` brings back a withdrawn version |
| [undo-4](undo-4.md) | fixed | with versioning, `undelete --by` misses what the token did |
| [undo-5](undo-5.md) | fixed | `undelete --by` brings back a stale draft after a repeated put |
| [undo-6](undo-6.md) | fixed | `undelete`, run again, undoes its own work |
| [undo-7](undo-7.md) | fixed | after an `undelete`, `rclone sync --s3-version-at` empties the copy |
| [undo-8](undo-8.md) | fixed | paging past a removed `null` version starts the key again |
| [undo-9](undo-9.md) | fixed | a late put wiped the tags and locks that were set after its retry |
| [undo-10](undo-10.md) | fixed | a boto3 retry set a bucket's configuration again |
| [undo-11](undo-11.md) | fixed | a refused completion took effect later |
| [undo-12](undo-12.md) | fixed | a refused removal of a version took effect later |
| [undo-13](undo-13.md) | fixed | a retry of `put --to` overwrote a newer object (also moving-2) |
| [undo-14](undo-14.md) | fixed | a late try added a second marker, or dropped the null version |
| [undo-15](undo-15.md) | fixed | `s3cmd modify` got 501 for an object with tags |
| [undo-16](undo-16.md) | fixed | a date passes for another value after the current version is removed |
| [undo-17](undo-17.md) | fixed | a lifecycle filter with a comment and bare text covers the whole bucket |
| [undo-18](undo-18.md) | fixed | an `add` token's put gets no default lock |
| [undo-19](undo-19.md) | fixed | a default lock of years ends days early |
| [undo-20](undo-20.md) | fixed | `undelete` removes the null version of a suspended bucket |
| [undo-21](undo-21.md) | fixed | `undelete` acts on a key that changed after its line was printed |
| [undo-22](undo-22.md) | fixed | a copy's retry named a source version that it didn't copy |
| [undo-table](undo-table.md) | a limit | a writer can grow the table of hidden versions without limit |
| [upgrade-table](upgrade-table.md) | fixed | `upgrade` missed a gateway that had just started |
| [usage-1](usage-1.md) | fixed | a rollback leaves the copy of a busy bucket out of step for good |
| [usage-2](usage-2.md) | fixed | tagging a key's versions costs the mirror their square |
| [usage-3](usage-3.md) | fixed | uploads to other keys stop an `undelete`, which blames the keys |
| [usage-4](usage-4.md) | fixed | `undelete --since` beyond the grace period brings back another value |
| [usage-5](usage-5.md) | fixed | `get -r` overwrites a renamed master, and exits with 0 |
| [deleted-decode](deleted-decode.md) | fixed | successors waited 15 s to be told that a stripe had been deleted |
| [twice-read](twice-read.md) | fixed | a repeated upload waited 5 s for slow nodes after every switch |
| [two-margins](two-margins.md) | fixed | `maintenance` was refused just after `status` had shown a full margin |
| [woken-gateway](woken-gateway.md) | fixed | a gateway that had been paused stalled its first upload, and failed it |
| [usage-6](usage-6.md) | fixed | renumbering frames fails a run of the mirror |
| [usage-7](usage-7.md) | fixed | an overwrite in a suspended bucket deletes the copy's key |
| [usage-8](usage-8.md) | fixed | `undelete` exits with 0 for a deleted file that is lost |
| [usage-9](usage-9.md) | fixed | an `add` token's `put --to` can't restore a lost master |
| [vote-1](vote-1.md) | fixed | nobody could lengthen the lock of a put that had asked for governance |
| [vote-2](vote-2.md) | fixed | a machine with two addresses had two votes |
| [vote-3](vote-3.md) | fixed | one fast machine tied with three that were right |
| [vote-4](vote-4.md) | fixed | with no node up, one machine made an hour's token last a month |
| [vote-5](vote-5.md) | fixed | an old link sided with one slow machine, and hid an overwrite |
| [vote-6](vote-6.md) | fixed | a coordinator refused a self-signed ledger that it used to take |
| [vote-7](vote-7.md) | fixed | while nodes are silent, one slow machine revives an expired link or token |
| [warden-1](warden-1.md) | fixed | a standby whose whole disk has gone back leads while the primary is away |
| [warden-2](warden-2.md) | fixed | two servers give their timelines the same number, and one never follows the other |
| [warden-3](warden-3.md) | fixed | a standby fetches WAL from another timeline with the same number, and loses commits |
| [warden-4](warden-4.md) | fixed | nobody leads if a successor is lost with over 1 MB of WAL that it never confirmed |
| [warden-5](warden-5.md) | fixed | a standby that has heard of a lost timeline never follows the next primary |
| [fresh-copy](fresh-copy.md) | fixed | a copy of a new object is refused just after all nodes have restarted |
| [peak-ledger](peak-ledger.md) | fixed | uploads collapse at the peak if the ledger's primary is slow |
| [starved-ledger](starved-ledger.md) | open | one starved machine of the ledger stalls every upload for seconds |
| [late-memos](late-memos.md) | fixed | a scan is refused if the ledger is lost just after it has caught up |
| [last-slice](last-slice.md) | fixed | a sound successor's last slice stalls among sick nodes, and the change is late |
| [waited-commit](waited-commit.md) | fixed | a commit that had waited for the ledger certified a blob that was lost meanwhile |
| [weak-detour](weak-detour.md) | fixed | an upload was confirmed though its first stripes lay in a volume beyond f |
| [week-1](week-1.md) | fixed | a dead node that was newer than the backup couldn't be retired after a rebuild |
| [week-2](week-2.md) | fixed | a node stayed sick after its dead disk was swapped |
| [rotted-retired](rotted-retired.md) | fixed | a rebuild offers a node whose identity has rotted for erasing, with the only copy of some slivers |
| [mirror-undeletes](mirror-undeletes.md) | fixed | a mirror undoes a deletion, or the removal of a tag, at the second site |
| [slow-fsck](slow-fsck.md) | fixed | `fsck` takes six times as long on small blobs |
| [hung-silent](hung-silent.md) | the check's | a node whose flash disk hangs is shown as `silent` |
| [young-gateway](young-gateway.md) | open | a gateway that has just started refuses overwrites for 3 s when nodes die |
| [ten-names](ten-names.md) | open | a search of the reads by name can miss a download |
| [flow-5](flow-5.md) | fixed | a detour left over 2f shards in one rack, whose loss then took certified blobs |
| [suspect-5](suspect-5.md) | partly fixed | a slow ledger certified a blob that had been lost seconds before |
| [flow-1](flow-1.md) | fixed | one full disk and one dead rack stopped all uploads |
| [flow-3](flow-3.md) | fixed | after a blip every upload was refused as "full" until the next change |
| [flow-4](flow-4.md) | fixed | when disks hung, an upload waited 20 s and got 503 |
| [flow-2](flow-2.md) | fixed | a rack in a boot loop was never replaced |
| [suspect-6](suspect-6.md) | fixed | `maintenance` let f shards go while f others lacked uploads |
| [crypt-5](crypt-5.md) | fixed | a blob counted as checked when it was encrypted |
| [leavers-rot](leavers-rot.md) | fixed | a retiring node's restart brought the margin back, though its rot was not healed |
| [excused-date](excused-date.md) | fixed | a change dated blobs as checked, though their slivers had just failed its check |
| [unmissed-files](unmissed-files.md) | fixed | a running node never missed its keys or its record of edits |
| [same-checkpoints](same-checkpoints.md) | fixed | nodes that were given `--disk-kind` all wrote their checkpoints at once |
| [r3-clients-1](r3-clients-1.md) | fixed | mirroring back brought deleted files back at the first site |
| [r3-clients-2](r3-clients-2.md) | fixed | pruning an old version at the first site removed what an editor had restored at the second |
| [r3-clients-3](r3-clients-3.md) | fixed | `mirror s3:// --delete` left the second site without a master that had moved to another bucket |
| [r3-clients-4](r3-clients-4.md) | fixed | `mirror s3://` the other way disabled the first site's lifecycle rules, and undid its CORS rules and tags |
| [r3-clients-5](r3-clients-5.md) | fixed | the mirror wiped tags that an editor had set with a put or a copy |
| [r3-clients-6](r3-clients-6.md) | fixed | after an editor deleted 10,000 frames at the second site, `mirror --follow` copied nothing more |
| [r3-clients-9](r3-clients-9.md) | fixed | mirroring back put a withdrawn cut over the first site's master |
| [r3-clients-10](r3-clients-10.md) | fixed | if only the copy had versioning, the mirror deleted again what an editor had undeleted |
| [r3-clients-12](r3-clients-12.md) | fixed | `mirror s3://` never passed on a longer default retention |
| [r3-clients-13](r3-clients-13.md) | fixed | the mirror removed an editor's delete marker at the second site |
| [r3-clients-18](r3-clients-18.md) | fixed | once an editor's tags had been mirrored back, the first site's next tags were not copied |
| [issuer-groups](issuer-groups.md) | partly | the first site's issuer granted the second site's own groups |
| [r3-operator-1](r3-operator-1.md) | fixed | a primary whose disk hung kept its role, if a standby had been slow just before |
| [r3-operator-2](r3-operator-2.md) | fixed | a primary whose disk was full kept its role, and `status` said nothing |
| [r3-operator-3](r3-operator-3.md) | fixed | a switchover kept a primary whose disk hung in its role |
| [r3-operator-4](r3-operator-4.md) | fixed | nobody led after a crash, while a switchover was scheduled |
| [r3-operator-5](r3-operator-5.md) | fixed | both sound standbys dropped their copies when the primary's reads hung |
| [r3-operator-6](r3-operator-6.md) | fixed | a new fleet's only backups couldn't be restored by the manual's steps |
| [r3-operator-7](r3-operator-7.md) | fixed | a failover replaced a server's `ALTER SYSTEM` with another's |
| [r3-operator-8](r3-operator-8.md) | fixed | nobody led if a successor crashed at once, and the old primary was back |
| [r3-operator-9](r3-operator-9.md) | fixed | nobody led if a successor crashed before its promotion, and the third server was ahead |
