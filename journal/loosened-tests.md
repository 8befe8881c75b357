# Tests and promises that were loosened

A fault test may be replaced only if it was wrong, and only by one as strict. These verdicts are a model's, which wrote none of the changes.
It read them and the code of 61a38547, and **ran nothing**, so the remedies were untried. The rows that say **Restored** were written later, by the model that restored them. [changed-tests](changed-tests.md) has eight more verdicts.

## Up to 0.2.0

### Not justified, and not restored in full

| commit | what it did | why it is looser | where it stands |
| --- | --- | --- | --- |
| 67d34bf8 | `local up` waits for the nodes' first memos | The test was right: a ledger that is lost in a cluster's first second can't be rebuilt unasked. A real fleet doesn't wait. | It is the open bug [first-memos](bugs/first-memos.md), with an expected failure. A fix would certify nothing until holders of n − f shards have a memo, and delete `await_memos` |
| 690567b3 | Deleted [zeroes-2](bugs/zeroes-2.md)'s expected failure | That test demanded one design, and another was built, so it could go. But its successor tests only the probe, and CI runs nothing in which this partition meets a change. | What the sample could miss [is fixed](bugs/zeroes-2.md), with a test. The script passed four runs of four on a busy machine, but times a change to within 2 s, so CI still leaves it out. change-5b has its own expected failure |
| f5730eed | Moved two known issues into the manual | The 503s in a switchover have since been fixed. So has [upgrade-table](bugs/upgrade-table.md) | Nothing more |
| cf779b55 | Promise 17 gained "in the racks that `epoch plan` names" | A weaker promise, with no fix. | It is the open bug [racks-full](bugs/racks-full.md), with an expected failure, and `promises.toml` gives the limit. A plan that did better would put a rack over f |
| b4dbc1aa | After a pause a request may count as 2 s late, where it was 1 | A weaker promise, though stated in promise 20's conditions. No known issue has it | Find a gateway's pause within 1 s again, without bringing [sixth-6](bugs/sixth-6.md) back, and test that an edit made 1.5 s after a paused request's last byte stands. Otherwise list it, with that test as an expected failure. Neither has been done |

### Justified

| commit | what it did | why | what is left |
| --- | --- | --- | --- |
| 640ed912 | The simulated operator abandons volumes in which over f shards have lost data | In seed 21000820 a wiped newcomer got shards while another holder was healing. A shard fails when its node loses its data, so two had failed, with f = 1. No blob may be given up, and each is still read back | The excuse is wider than that case. It goes by a past loss and any recent fault, and not by the disks, so a holder that has healed can count. `volumes_beyond_f` should ask `Truth` what each holder lacks |
| 8c485d68 | It also abandons a volume for garbage whose slivers are all doubted | The refusal must name the stripe, which must be of no watched blob, and unreadable by the simulator's own count | |
| a84b2c55 | The loss of an upload's beginning comes before its last stripe, or 100 ms before its commit | As made, it fitted a test to a faster path. But the loss is beyond f, and [no server can close that gap](bugs/last-second.md). Both orders are tested, and so is a late quorum | last-second is listed, with an expected failure. To pass the old test again, ask the holders before every commit, and delete the test's `ASKS_AGAIN_AFTER` |
| 8664702c, 5cabdb3c | The judge allows an overtaken completion's 400, and two tests avoid that race | It is a weaker promise, but [either 200 loses a master](bugs/S6.md). The judge needs a rival with other bytes, and four mutations show that it objects otherwise | S6 is listed, with an expected failure. The judge takes a rival that *ended* after the upload began, though only one that began later may cause the refusal |
| 367ed0cc | heal-7's script retires its nodes before it fills them | The fill, the change and the verdict are the same | CI doesn't run it |
| 65a37369 | manual-6's script spoils older edits | The old setup met another refusal first. It still demands the refusal that it is about | CI doesn't run it |
| b8d1540a | `bench` gives up a silent gateway after 10 s | No server can end a wait on a dead machine's connection. The bar is still 15 s, and `put` was [measured](unattended-fleet.md) at the same 10 s | The trial says nothing of a client that waits longer |
| a805a6f5, 0f0bab01 | Added two limits to the manual | They changed no test. They are no fixes either, and both are listed, as C5 and B4 | C5's test has no flood, and B4 has no test. `docs/ledger.md` no longer says that a blob stays deleted if the backup has it so |

### Restored

| commit | what it did | now |
| --- | --- | --- |
| 41c75739 | Took the ledger out of promise 18 | Promise 18 covers it again, after a handover, and reads wait 10 s. Only the scripts `a-fleet-rolls-from-*` hand a primary over, and `promises.toml` names neither |
| 9c0fd6e2 | No simulated flood in a seed that restores its ledger. The judge was wrong, since a rebuild [may bring back](bugs/B4.md) a whole upload, but the fault was taken out | Floods and rebuilds meet again. At the end an admin drops the rebuild's holds on the flood's uploads, and all their stripes must go. Six of the first hundred seeds draw both, and all 70 such seeds up to 900 passed |
| 8fe1ca9b | The roll in mid-change moved data only in its first change, so most processes weren't restarted during a handoff | Each change replaces a node, and its plan must have bytes to move. The leaver is one of the nodes that are restarted. It still takes two at a time, since the margin can't return while repair is held up |
| 5051c3c5 | Expected two seeds to fail | cb7b4c48 fixed the rebuild. `seeds.rs` demands 100 of 100 |

## Since 0.2.0

| change | verdict |
| --- | --- |
| 7bdd92df: `scripts/repros` tries a script again if it reached no verdict | **Looser.** That takes in the timeout of 400 s and every uncaught exception, also after the trigger. So a hang or an unexpected answer is run again until it passes. A fixed bug's script should get another try only if it has itself said that it couldn't set up. **Restored:** that is now so |
| 9046f9a7: CI leaves failover-3's script out | **Looser.** It is that fix's only test. Make its setup wait for what it needs, and mark it `guarded` again. **Replaced** by `the_ledger_starts_and_commits_while_the_storage_for_backups_is_stalled`. CI still leaves the script out |
| aa4a34d9: judged tests wait for the simulator | As strict. No limit, load or seed changes, and the simulator was never part of their load. They will meet starved processors less often, and that [is still a bug](bugs/C5.md) |
| d5292b17: the order of edits on a small cluster | As strict. Every pair remains, and locks are still compared wherever there can be any |
| The checker's rule A7, in [check-more.patch](patches/check-more.patch) | Stricter. It used to sort markers last before it compared, and now compares the whole order. Its self-test has the opposite case |
| `test_hosts.py`, `test_posts.py` | As strict, and stricter. Each had demanded the bug: a path for a `Location`, and a second file's bytes dropped in silence |
| `only_the_change_that_was_previewed_is_started` | Stricter. The rival command now comes after the page's own checks |
| `a_lost_object_passes_for_no_empty_folder_under_another_name` | Stricter for rclone, which it now runs, in both ways. It no longer asks that any client's listing fail, and the fix goes by `User-Agent` |
| `Browser::click` moves by WebDriver | The same |
| `a_copy_that_comes_after_a_rebuild_is_refused` | It was **weaker** for a while: a held-up write could pass if most nodes and the rebuild's machine were all slow. That [is undone](bugs/fourth-3b.md), and its cases are those of 6417779f |
| `events_expire_after_400_days_by_both_clocks` shifts every clock | As strict. One clock is now outvoted, and the assertions are the same |
| `nodes_that_stay_silent_hold_no_edit_back_for_ever` is deleted | It demanded that a pause be overlooked. `nodes_that_have_long_been_silent_hide_no_pause` demands the safer opposite |
| The tests in `skew.rs` and `s3/src/dates.rs` are deleted | They went with their code. The [vote](date-vote.md) has its own, and `clocks.rs` steps each kind of machine's clock both ways |
| `histories.rs`: after two removals by ID a key may be left alone | The old model demanded a [wrong guess](bugs/back-1.md). A single key's purge now needs `--since`. It was **looser** until the random histories also asked that the doubt be reported |
| The mirror's `from_any_state_one_pass_is_enough` | For a while it excused markers under the oldest version. Since the fix of [guess-3](bugs/guess-3.md) it excuses none |
| `late_tries.py`: a late try has its retry's signature | As strict. One with another signature must now get 503, and still change nothing |
| `versioning.py`: a version that comes back has a later date | Stricter. The assertion that went had let a key's date go back |
| `test_links.py`: a changed link to create a bucket gets 403, not 409 | Stricter on the product, but that line was the control for the refusals above it |
| Two rigs pass `--allow-plain-http` | The same. It is their setup |
| 59cd5e01: `a_gateway_with_every_connection_taken_is_not_ready` has a hundred tokens | As strict, together with `a_gateway_with_every_connection_busy_for_one_token_is_not_ready`. The old test depended on [tokens-8](bugs/tokens-8.md). Alone, the new one was looser, and missed [door-2](bugs/door-2.md) |
| failover-8's script stops the primary's Patroni | As strict, since the setting that it is about stays. The old script was a race, but what it met is [a real bug](bugs/sync-gap.md). The new one has not been run on a program without the fix |
| 2fa7b280, 8c3d9d4b: `the_margin_stays_on_the_screen_through_trouble_and_an_outage` awaits "1 of 2 gateways" | As strict on the margin. The old wait was a race, and `cluster/processes.rs` still demands the words "Dead gateways". Any warning now passes, so `a_long_warning_leaves_room_for_others` was added for the cutting of long ones |
| check-more.patch: tokens that lock have `--longest-lock 2y` | As strict. It is their setup: the dates are a year ahead, and the judge is unchanged. `lock-limits` has the tokens with a shorter limit, or none |
| check-more.patch: `sick-nodes-processes` goes by its name | Stricter. Four faults that it had stopped dealing are back, with the same deadlines, and what it dealt meanwhile stays as `sick-nodes-flash` |
| check-more.patch: `meddled-disks-hdd` moves `wal-*` too | Stricter. It had moved no file, and it still fails if it moves none |
| 724aaa54: the model's `marks.rs` | As strict, and wider. Its properties, faults and switches stay, and each copy now runs either release. `WidensEarly` replaces a lapse that no code can make now. It lacks one case: the finish of the upgrade after the switch that first narrows the set, which is `ROLLED` with `was_narrow` off |
| 724aaa54: `narrow_marks.rs` | As strict on who stores and who is heard. **Looser** by two assertions: that the narrow set alone can't satisfy `Fleet::vouched`, which no test calls directly now, and that `trust_ledger` clears the witnesses too. The coordinator's `restored.rs` still tries that flag. **Restored:** both are back |
| 724aaa54: `unannounced/narrow.rs` | As strict, with two more cases. The bounds of f and 2f are now among forty, and one foreign mark must still be noticed. It has moved from Red Stuff to the grid |
| 724aaa54: `nor_in_a_large_fleet` | As strict. Only the assertion that the set is narrow went, with its code |
| 90d8d951: guess-3's script takes exit 75 | As strict on the doubled master. **Looser** in that any passing failure of the mirror, before it plans, now counts as right. It should look for "a lifecycle rule of the copy", as the next test does for the same case. **Restored:** it does |
| ebf5bea2: `what_the_same_rule_removes_at_the_copy_first_is_not_added_again` demands exit 75 | Stricter. Every change prints a line, so an empty output is "Changes: 0" with no "in step". It demands the reason too, and has a second key, with a held draft |
| ebf5bea2: `undelete.py`'s case of a purge first runs with `--since 1h` | The same assertions on the case that had failed, but **narrower**. Choosing a date after a run with no `--since` is now tried only by the control of guess-2's script, and that commit changed its code too. It should try both. **Restored:** it does |
| ebf5bea2: `test_only_recent_edits_are_undone` gives a date | As strict on what is chosen, and no longer depends on speed. **Narrower,** since it was that file's only case in which a duration falls between two edits. The others give `1h`, which covers all. **Restored** as `test_a_duration_may_fall_between_two_edits` |
| 57e5f5cb: the fleet that rolls from 0.2.0 | **Looser,** for a true reason. A key that gains an early spell is left out whole, so its `step` and later spells go unchecked, also if the new release took both steps. The new script demands exact spells for each pair of releases, but only prints `step` where 0.2.0 took the second. Events are compared as before. **Restored in part:** the script now demands the same `step` there as where this release took both. It needs 0.2.0's program, and CI doesn't run it |
| dbb07191: `across_a_rebuild.py` | Stricter. The small put has the same exit code, message and value, and the skipped one the same answers. A put of a date and a large one are added, across the same rebuild |
| the simulator's `volumes_counted_twice` | **Looser,** for an [open bug](bugs/recovery-2d.md#a-wiped-node-at-both-ends-of-handoffs). A rebuild may ask for `--abandon-volumes` where a node that has lost data is handing one shard over and receiving another. That is within f, so the refusal is wrong, and a test of its own is expected to fail. Every blob must still survive, and no seed's history changes before the refusal |

## The grid as the tests' default

The Rust tests ran Red Stuff, though the product's default is the grid. They now run the grid, and `red_stuff::` and the suites `*_on_red_stuff` repeat those about repair and the rebuild.
Fourteen cluster tests failed at first, and most of the rebuild's. None showed a fault of the product. These notes are by the model that made the change. Each test below also runs on Red Stuff, with its old set-up and figures.

| test | why it failed | on the grid |
| --- | --- | --- |
| four of `lost_bytes`, one each of `privileges` and `editors_page` | They wipe three of four nodes. With four shards a column of two is a mirror, so the last node healed the others (`with_columns_of_two_the_last_of_four_nodes_heals_the_others`) | Eight shards, with f = 2, and the same assertions. So has `put_sends_again_a_part_whose_holders_are_dead_and_replaced`, which may have passed with nothing lost |
| two of `previous_holders`, `unfinished_uploads_hide_no_lost_blob` | The same | The same |
| three of `deletion` | They await twice a blob's size on the disks, of Red Stuff's 2.36 | 1.5 times, of 1.63 |
| `holders_read_back_at_the_repair_rate_with_the_margin_whole` | It awaits 4 MB on each node | 30 blobs for 20, which is as much on disk |
| `a_handoff_logs_what_each_successor_lacked…` | It counts two slivers a shard | One |
| `a_small_read_goes_round_a_frozen_node…` | It knew by Red Stuff's small symbols that the read had met the frozen node | It freezes the holder of the first row, and over 2 MB must be fetched for 1.5. The limit of 5 MB stays |
| `a_coordinators_file_undoes_no_command…` | 999 shards make no grid, so the refusal was another | 1,000 shards |
| `between_any_two_readings_repair_keeps_to_its_rate` | A node that stays received 17.0 MB ahead of the rate, where 16.8 is allowed. The conditions of promise 15 limit what a survivor fetches for others only where it is read | Every node's reads, with the same limit, and what it stores, with the limit that Red Stuff has for what it receives. A newcomer may receive 2 s' worth ahead. **Looser** in that nothing limits what a survivor receives |
| the rigs of `recovery` and `node` | They made and awaited slivers on both axes | The code's own axes |

`the_alerts_fire_when_they_should_and_on_metrics_that_exist` then failed two runs of twelve. It holds a change at 20 KB/s and waits 120 s for the first copy, but a sliver of 1.3 MB is paid for at both ends in turn. It now has small blobs, on the grid only.

Tests that aren't about repair no longer run on Red Stuff. `SHARDTIDE_TEST_CODE=redstuff` runs them so.
## The last changes

These were judged by reading them beside the product's code, and were not run again for it.

| change | verdict |
| --- | --- |
| 56295534: `holder_in`, in check-more.patch | Stricter, and the old one was out of date. Since 2fa7b280 only a drop's event has a `holder`, as the manual says, and 0.2.0 had none. A hold must now have `by` and no `holder`, and the replay is still compared with `stat` |
| 5666e67e: `taken_for_theirs`, in the simulator's `left_out.rs` | **Looser** by one case, in which the old one was wrong. It demanded a refusal for a sliver that a fault took from a successor after its handoff, which it excused everywhere else. Slivers that no fault has touched count as before, and it leaves out more nodes in place of skipping the check. The condition is now the product's own `is_behind`, so for those slivers it is no independent check |
| a2aae161: `nothing_is_deleted_because_a_node_was_away` | As strict. Only its setup has changed, on a node that every list has. The refusal that it used to meet by chance was right, and `edits/losses.rs` demands one for a gap |
| e917d377: the disk in memory | As strict. It forgets only unwritten blocks, and only when the store asks for the whole file to be dropped. It always takes that advice, which Linux need not, so no test has a page that stays |
| 265d62ff: `press`, in `console.rs` | The same assertions, but **narrower,** and the cause of the lost click is a guess. No test now reaches Retire or Preview with a mouse, so one that is covered would pass. Neither has the guard of `press.js`, and Start, which has, is still clicked. `press` should also demand that `elementFromPoint` finds the button, in one script, which no redraw can upset |

## The grid, the bound and slow readers

These were judged by someone who didn't write them, by reading each change. Only courier-9's script was run for it.

| change | verdict |
| --- | --- |
| 754802e7: eight shards in the tests of lost blobs | As strict. The old set-up loses nothing on a grid of four. They keep their assertions, and still run on Red Stuff as they were |
| 754802e7: the figures in `deletion`, `reading_back`, `logs`, `overload` and `settings`, and the rigs' axes | As strict. Each follows from the code's shape. `deletion` now awaits 92% of the space, where it awaited 85% |
| 754802e7: `between_any_two_readings_repair_keeps_to_its_rate` | Unchanged on Red Stuff. **Looser** on the grid, as far as promise 15's claim in `promises.toml` already allowed. The promise itself says only "give or take short bursts", and no test limits what a survivor receives |
| 754802e7: `a_leaver_and_a_helper_lose_index_files`, on the grid only | **Fails this reading.** Its copy on Red Stuff had failed once, with stalls and a late change on the real disk, and was dropped with no diagnosis. [The disk](bugs/busy-disk.md) is the likely cause, but nothing shows that the test was wrong. **It runs on Red Stuff again.** At a load of about 200 that copy is late with or without these fixes, which is [C5](bugs/C5.md) or [change-5b](bugs/change-5b.md) |
| 2e55ec9e: the alerts, with small blobs | As strict. The old set-up could need longer than the test waited, at the rate that it had set itself |
| 0a201559, 400adb51, 0a83a92c: floods with rebuilds, the roll, `undelete.py` and `step` | All stricter. The only holds that are dropped are those of a flood that began before a restore |
| abb519af: the scripts of net-4, slivers-6 and doubt-5 | The same verdicts, and doubt-5's set-up is stricter. Nobody has seen them show their bugs since |
| af083f04: `volumes_counted_twice` | **Looser, and the old one was right.** It excuses an open bug, which has a test that is expected to fail. The excuse is narrow, and gives up no blob. It must go with that bug |
| 2d82f1ba: the small blobs on a crowded machine | Stricter. The old scenario has the same figures and must now pass, and the new one shows what is left |
| 66b85568: two tests in `read_back.rs` | As strict. The log is now flushed first, so only a disk that takes no writes leaves slivers for that pass. A new test has the sound disk |
| d479087f: `all-leave-in-order` and `all-leave-slowly` | Stricter, by the bound |
| 645e7912: `large_answers_keep_their_memory…` | As strict. It holds the answer's own pieces, where `to_bytes` would copy and drop them |
| 645e7912, d0635879: courier-9's script | As strict. A cut always counts, and a refusal with no cut is still no pass. It showed the bug on a program without the fix |
| 8772bf98: 510 bytes for an upload's row, in `rows.rs` | **Looser** by 2%, which is the [recorded cost](bugs/porter-2.md) of a fix. It is no fault test, and the manual has no such figure |

`a_coordinator_freezes_while_it_holds_the_lock` once never caught its coordinator in 120 s, so that its fault was not injected. Its tries came at a fixed rhythm, and each now begins after a random delay, as a second reader proposed. Its victims, statements, limits and assertions are the same. To try the two coordinators in turn was looser, and stuck more often.

## Since 8a78b3d5

These verdicts come from **reading** the diff of the tests, the judge, the simulator and the regression scripts, by a model that wrote none of it. It ran nothing, so the remedies are untried.

### Looser than they need be

| change | what now passes | what would make it as strict |
| --- | --- | --- |
| bd58c9b4: the judge lets a completion take effect from its upload's beginning | More than [the rule](overlapping-uploads.md) allows: an object that is read before its completion was sent, and a confirmed completion that is lost under an earlier delete, copy or conditional put. The new mutation test bounds only the beginning | Keep the step within its own request. Let it leave the name alone only while that has other bytes, and a put with no condition may have passed it. That allows a 200 just where the 400 was allowed. Most of that has been done: see [below](#after-0c37ec45) |
| bd58c9b4: the judge lets a put of over 1 s get 400 | Any rival that overlaps it will do, though its comment asks for a condition or a pause. So the design that lost, a 400 for every passed put, would pass. Nor must the name have other bytes then, as it must for a completion. No mutation tests it | Ask for the condition or the pause, and give this refusal the step `SawRivalOf`. Most of that has been done: see [below](#after-0c37ec45) |
| 947aa4ac: `a_disk_that_has_the_newest_mark_counts_too…` | Its node sends no heartbeat during the first `Maintain`, which is then refused whether or not the node is behind. The checks of `status` stay | Have it send heartbeats that report nothing |
| b07b0332: recovery-8b's test | The expected failure asked that a new gateway refuse the token at once. It now has 60 s, so nothing tests that the first request waits for the check | Demand the refusal of the first request, unless that took the whole second |
| b6ba52c1: `narrow_marks.rs` is deleted | Two of its assertions still have a subject: that too few nodes don't satisfy `Fleet::vouched`, and that `trust_ledger` clears the witnesses. They were restored once before | Put them in `fleet/tests.rs`, on a whole committee |

### Looser, with reason

| change | verdict |
| --- | --- |
| bd58c9b4: in the judge, a put of over 1 s may bring its blob back with no name | A passed upload does that, and it matters only once a rival has taken the name. It has no mutation test. A quick completion that was passed doesn't get the excuse, so it may raise a false alarm |
| 400 or 503 became 200 in `test_order.py` and `late_tries.py` | The behaviour changed on purpose. Each still demands the master, and the 400 is tested with a conditional one |
| 7de36409: the tests of old-backup, upgrading-3 and old-rows take a snapshot | Nodes with none have no more to give. So an upgraded cluster has those bugs until its first snapshot, and no test is expected to fail for that |
| c01efb2f: two of the mirror's tests give `--overwrite`, and one no longer overwrites at the copy | They demanded [the bug](bugs/mirror-back.md), or hide the events that the fix needs |
| lead-1b and herald-5 went from `open` to `fixed` | CI no longer runs their scripts. Each has a test of its own, though lead-1b's has no real PostgreSQL |
| 05efd75b: the script of the many short parameters has a link of version 4 | That link signs no header, so it would be refused early even without the fix. `floods.rs` still demands the limit's own words |

### The subject has gone

- **Running beside 0.2.0:** the rest of `narrow_marks.rs`, the model's rolling stages, the finish's wait, one test of the mirror, and eight scripts. The model keeps the widening, now with the case that it lacked.
- **Signature version 2.** Each loop keeps its half for version 4, and the 403 is tested.
- **ETags that can't be checked.** No test now copies a false one that an earlier release took.
- **Chromium's dialog for folders.** Firefox's is only imitated, and wasn't tested before.
- **Parts that must end on a chunk.** The property test now draws any lengths.

### As strict, or stricter

- The expected failures of A6, A10, B4, failover-12, late-retry, moving-4, page-3, S6, sync-gap, tokens-5, tools-1, tools-6 and warden-4 became tests that demand as much. Those of sync-gap and warden-4 first let the lost primary write its note, and also demand that a server which lacks a byte doesn't lead.
- The frozen coordinator is caught at the same two statements, and no longer by chance. The console's buttons are pressed with the mouse again.
- The open and guarded scripts keep their tries and their disk, and now run beside other tests. The seeded draws have the same ranges, and a new seed in each run. Red Stuff runs the same twelve modules, and all of the rebuild's tests. The simulator's faults, limits and seeds, and the planted bugs, are unchanged.
- Stricter: `every_pair.py`, the rebuild's random histories, the stored clusters, the roll from the last release, the answers that change nothing, the tests of XML, and the tests that used to pass without root. The stored clusters' `--abandon-fragments` is in a step that is new.

## After 0c37ec45

These verdicts also come from **reading,** by a second model that wrote none of it. It ran nothing, so the remedies are untried.

| change | was the old test wrong? | is the new one as strict? | what would make it so |
| --- | --- | --- | --- |
| 2df150f9: the storm `handoff` crashes a node that needs no decode | Yes, for other nodes. It allowed their decodes, but not the traffic of those. The 11.8 to 17.1 that they cost is within the "about 17" of promise 15's claim in `promises.toml` | **Looser.** The workload that failed is gone, on the default grid too. No test holds the 17: the one other storm that limits traffic with columns of 10 has a fifth of the shards, and allows 24.75. The storms in which several nodes fail still limit decodes on the default grid | Add a storm that crashes a node which needs decodes, and allow a stripe's data for each |
| 679ce0ef: the store's space test holds the writer | Yes. The scheduler decided it, and no promise has its figure | The same limits, but **narrower:** only the schedule with the fewest commits. The worst case seen is still within a block of the limit | Also await each removal by itself, and allow so many blocks for each commit |
| 1e174031: `deleting_never_loses…` pauses longer | Yes. A blob now goes later than its pauses lasted | Its threshold is stricter, with 78 puts for 90. But the revivals begin about 6 s in, and the change may have ended by then, so it may be **narrower** | Hold the change until blobs have been revived |
| 1e174031: `a_slow_ledger…` doesn't sleep | It excused A10 | Stricter | |
| 19f2f530, 1ac83e7c: `ledger rebuild` catches up | No | The main tests of restores run both ways again. **Narrower** for the scan from a backup: `two_ledgers` and most of `lost_edits` run one way only | Run those with `--scan` too |
| 19f2f530: the expected failures of one-address and short-wal | They asked for a refusal, and the design is now to catch up | The new test demands every blob and a revocation. warden-1's script no longer runs in CI, so the test of a lossy failover promotes by hand, with no Patroni | Guard that script |
| 6e096083: F2's expected failure | No | Stricter, but that it awaits the 410 before it tries the `restore` | |
| 8211405f: the test of a lost purge has 400 shards | Yes. It passed without the wait that it is about | Stricter. Its set-up awaits less of the deletion, and its assertion is the same | |
| c6d78b20, ee1e506b: the snapshot's pages, and a new field | They follow the product | As strict | |

[The manual](../docs/sizing.md) gives 4, 7 and 9 reads with no condition, which holds only for a node in one band. From the storm's figures, a node all of whose stripes are decoded would cost about 22 with columns of 10, which is past the claim. None has been seen.

**Of what the first reading found,** d172b4e6 mends the test of maintenance, and 1ac83e7c most of what the scan had lost. recovery-8b's first request and the two assertions of `narrow_marks.rs` are not mended.
e87fd7f4 mends most of the judge's two, with mutation tests, and leaves this:

- A confirmed completion may still be lost under a conditional put, where the product must refuse it. For a 200, `may_be_passed` should ask for a rival with no condition.
- A slow put may be refused for a plain rival if that one's gateway had any fault at any time. It should ask for one near the put. And a gateway that a busy machine starves has no recorded fault, so its right refusal may raise a false alarm.

## After the catch-up's first full run

| change | verdict |
| --- | --- |
| `rows.rs` allows 580 bytes for an upload's row, where it allowed 510 | **Looser** by 14%. It takes 576, since it now names its stripes. It is no fault test |
| `a_ledger_that_loses_commits_in_failovers_catches_up_by_itself` | Expected to fail, for [lost-switch](bugs/lost-switch.md). Its seeds are the same, and any other failure fails it |
| The judge lets a blob be gone if a put may have passed its completion | It called one such 410 false, in 8,899 lookups of `ten_changes_in_a_row…`: the upload began 4 ms before another put of its key, and was completed after it. That is the new order. Other 410s are judged as before, and no mutation test covers this |
| porter-4's script gives `--scan` | Its subject is a node that a scan leaves out. A catch-up leaves none out, so nothing is to go |

An independent reading of the first three found the judge's rule too wide, since a refused put counted, and the seeds' test open to any number of failures. Both were narrowed. A conditional rival still counts.
It also held that an expected failure is no answer to a fault test, which is true: the bug is owed a fix.

The two histories that the old rule had failed then broke the tightened judge in another place: it took a passed completion for one that ends its rival's name. It may now do either, where `may_be_passed` holds. Nobody else has read that change.

## After a3d90465

These come from **reading** each diff, by somebody who wrote none of them. No test was run for it, so the remedies are untried.

| change | was the old test wrong? | is the new one as strict? | what would make it so |
| --- | --- | --- | --- |
| da38b432: `a_cluster_whose_nodes_all_turn_slow_is_not_starved` asks for 0.5 of the load, and not 0.85 | Its `Retry-After` is random, so it could fail by chance | **Looser.** A fault test's limit fell in the commit that changed the controller, and to far below the 0.75 to 0.95 that its comment reports | Seed that draw and keep 0.85, or judge the mean of several runs |
| 8d94102b: read-flood's expected failure is an ordinary test | No | Its bar is higher, at 28 s of capacity for 14. But the stand-in for the download was rewritten with the fix, so it can't notice if `download.rs` goes back. The script on the real program is `fixed`, which CI leaves out | Guard that script |
| de19da3c: no simulated standby is promoted once all its first volume's holders are gone | Yes. The manual asks for `--nodes` then | **Narrower,** by exactly that case. That failover now loses nothing, and nothing checks that the old standby would refuse to serve | Promote it, and have the simulated operator give `--nodes` |
| c6aac092: no disk is rolled back to a copy from before a rebuild, if its node was ever wiped or rolled back | Yes, for copies of an earlier disk | **Narrower** than it need be: copies of the disk that was scanned go too | Drop only the copies from before the last such fault |
| 21d3d72d: drawn scenarios have `read-leases always` | No | Stricter for leases. **Narrower** for nine holders or more with no lease, which is the default under 64 and is never drawn now | Draw the setting |
| e9639efe: undo-table's expected failure became a test with a quota | No | **Looser.** With no quota, which is the default, the table still grows, and no test shows that | Keep the expected failure beside the new test |
| 0b8719c1: tokens are compared without `last_used`; new roles in `privileges.py`; the snapshot's test draws rights too | They follow the product | As strict. The old roles keep their rows, and each old kind of edit is still drawn | |
| f006ec54: the test of the stagger went with its file | It follows the product | Stricter on evenness, by quarters. Its cases of ten holders and of a near deadline now rest on the table in `pacing/speed.rs`, which was not compared | |
| f006ec54, 0b243919 and `lossy-failovers`: three expected failures are ordinary tests | No | Stricter, with the same seeds and limits. But see de19da3c | |
| 79f4f111: the release before a stale copy's hold is attested | It follows the product | As strict. A new test has the scan ask for consent in the opposite case | |
| 830b6fd5: `--delete-after 1h` in a test of two ledgers | Yes, if its cause is right. That was found by reading | As strict for its subject, which is the catalog | |
| 9fc44733: `the_last_row_says_which_copy_of_a_blob_stands` awaits every sliver | Yes | As strict. The same commit has another new test catch up with its coordinator stopped | |
| 1e4d3e1a: the wait with nothing to spare is 120 s, for 30 | It follows the product | As exact. The product now waits longer at a margin of −f, on purpose | |
| 7f042bd5: the outages' judge counts nodes with no slice, and not those that aren't active | It is closer to its label | As strict | |
| 24dcf884: two tests change the secret in steps, and one gives a coordinator both clusters' secrets | They follow the product | As strict for their subjects. To swap the secret in one step is now refused, on purpose | |
| 24dcf884: tests decrypt the record, or fetch slivers, to find what they used to search for | They follow the product | As strict. `rot` now damages every sliver of its stripe. `rot_everywhere` goes by what looks random, and so may also hit encrypted rows | |

**Since mended:** de8b4b36 asks for 0.85 again, and bb0f03c3 brings back undo-table's expected failure. The simulator now draws `read-leases`, and drops only the copies of a disk from before its last wipe or rollback.

Another reader took four later changes, also by reading alone.

| change | verdict | since |
| --- | --- | --- |
| 67d4068c: tests that count rows wait for the first change to end | The old tests were wrong. As strict | |
| c67b9ab6: a test of a loss waits until its first stripe is certified | The old test was wrong. As strict for a certified stripe | **Still missing:** too many holders of an uncertified stripe are wiped and rejoin, also in a held change |
| 57fa626b: a slow copy waits until refusals end | **Not approved. The old test was right,** and showed [a bug](bugs/fresh-copy.md) | The bug has since been fixed, and the old test restored |
| the fuzzer's sound calls get 5 s | The old test was wrong, since small decodes now wait for ticks. But mutated decodes were abandoned too soon | All calls that wait for ticks get 1 s, the others 50 ms as before, and the loop is bounded |

## After cc34f8d3

Read by somebody who wrote none of them. Nothing was run for it.

| change | verdict |
| --- | --- |
| 8e4c4abd: the fuzzer's waits | Stricter than before it, since a mutated sum or decode is now awaited, and a sound call that is never answered fails. Any other sound call must still be answered within 50 ms in one of 1,000 tries |
| 8e4c4abd: only the slow copy after a restart waits for refusals to end | Stricter than 57fa626b, and looser than the first test. **Restored** by b3225c22, which fixed the bug |
| b3225c22: the last poll of `what_came_before_dates_that_show_nothing…` lacks the old voter | The old test was wrong: that voter had been steady since before the doubt, and so ruled a pause out. As strict, together with the new test, which has that poll with and without a leap |
| three tests of S3's refusals ask for `aws:kms`, and `test_fixed_settings.py` expects `AES256` | They follow the product. As strict, and a customer's key must still be refused |
| `rows.rs` and the coordinator's rig make encrypted roots | As strict for new blobs, with the same limits. The 4 KB are no longer shown for a plain blob, which also has a row in `plain_leases` |
| `versioning.py`: a rule may have `Days` | It follows the product. Three refusals take the place of one |
| `stored/check.py` lists newer fields | As strict. Each must have its default |
| in [the work for hard disks](hard-disk-week.md): a hard disk is charged one seek for each piece (since taken back); an extent ends only with a long blob | They follow the product, and are as exact. The first shortens the bound. Its measurement was not checked |
| in that patch: the bound's time for the record of edits; D12's expected failure; `node_secrets.rs` lists two more calls | As strict. The old figure stays for version 12 and plain pages, and the lists are still exact |
| in that patch: a storm's uploads each name a folder | It keeps the storms' workload. So no storm has small blobs that share an extent |
| 58ce9743: 61 links, for 41 | It follows the product, and is still an exact count |
| 6081f469: the simulated operator abandons every volume that a refusal names for unreadable garbage | As strict. Each stripe must meet the same condition |
| the test of the alerts skips the mirror's metric; `reads.rs` finds files by their number | As strict. `mirror.rs` reads that metric, and the files are now encrypted |

These two are that reader's own, and are judged below:

- `assert_saved`, in `node`'s `edits.rs`, decrypts with the keys of all four nodes. A key is used once a quorum has it, and the test may fill the fourth's disk first. As many nodes must have each row.
- A simulated undelete that the ledger turns down isn't recorded once its grace may have ended. The judge took it for a refusal. Within the grace it is recorded as before.

Another reader took the rest, by reading alone. Nothing was run, so the remedies are untried.

| change | verdict |
| --- | --- |
| `assert_saved` pools the keys | The old test was wrong, since only a quorum need have a key. As strict for rows. It no longer shows how many nodes have the key |
| an undelete that is turned down late isn't recorded | The old test was wrong. As strict within the grace, and one that succeeds is always recorded |
| `a_holder_that_has_moved_is_served_at_its_next_call` doesn't wait | Stricter. The wait hid that a failed decode answered the next call too |
| b8dc0616: the table of pauses | It follows the product. As exact, but for rounding to the nearest ms, and a lone request still never waits |
| `content_hash.rs` went with its two tests, and `filling.rs` lost `newly_closed` | They follow the product. Filling still compares every byte. No unit test was found in place of `bytes_that_are_given_twice_count_once`, in a short search |
| `nothing_is_encoded_once_a_bit_has_flipped` | Stricter: it has plain stripes too, and one more place |
| `openapi.rs` expects 415 of an open route with a body; `privileges.py` has no row for three routes of sign-on | They follow the product. Both are still exact |
| the snapshot's test draws sign-on too | It asserts more. Each old kind of right is still drawn, two thirds as often |
| the simulator draws `read-leases`, and dates its copies of disks | Wider, as was asked above |

And the rules in [the promise check's patch](patches/check-version-13.patch), of which the changed hunks were read and not the whole checker. Each old rule was wrong or out of date.

| rule | is the new one as strict? | what would make it so |
| --- | --- | --- |
| D5: a completion's interval begins with its upload | **Looser** than it need be. Every completion gets that interval, so a read may seem to see one before it was sent | Allow it only just before a write that overlapped the upload |
| S6: 400 for a completion | **Looser** than it need be. A freeze of any process counts, and so does any 400 | Ask for the error's code, and for a freeze of a process that the rival depended on |
| D12: exit 1 after a purge | **Looser.** It takes the command's word that there was a purge, and then skips every key that is kept, for whatever reason | Skip only keys of which the model has removed several versions by ID |
| W9: `earlier_put` | **Looser** than its message. It asks only that some write ended after the upload began, so a write long afterwards seems to do | Ask too that the write began before the completion ended |
| K6: exit 1 | As strict. It needs both the message and a rebuild during the command | |
| E1 and E8 count `earlier_put`; Q18; `left-out` gives `--scan` | As strict. Q18 is now exact, but that scenario no longer shows the hold `(rebuilt)` | |
| `stale-standby` | Stricter: it must catch up with no operator, and every blob is still read | |
| samples of ciphertext | As strict for their subjects. They go by what looks random, so they may take in other encrypted bytes | |
| V11 waits up to 15 s | The list is as exact. An abort may be that late, and one that comes wrongly after the first match is missed, as before | |

## After 0d8fdf19

These verdicts come from **reading alone,** by a model that wrote none of the changes. Nothing was built or run, so the remedies are untried. None of the changes was found to hide a loss of confirmed data.

### Looser or narrower

| change | was the old test wrong? | what now passes | what would make it as strict |
| --- | --- | --- | --- |
| 8548171a: the simulator forgets slivers that only retired nodes have | Yes. The new certificate never counted that sliver | **Looser** than it need be. It forgets them for every stripe, confirmed before the loss or not. And it does so at the next new epoch that it sees. A failover's catch-up is noted 3 s after it has ended, so there that is a later, ordinary switch. The count against the certificate stays, so a stripe still can't fall below it unseen | Set `is_recovered` only in `restore.rs`, and forget only for stripes that no editor had a certificate for |
| 65d80776: a catch-up may bring back a purged blob for a while | It asked more than [the design](bugs/B4.md) gives. But only the journal says so, and promise 19 says that a deleted blob is served only while the ledger is out of reach | **Looser** in when, and stricter in the status. The old test showed a real limit: a blob that has had 410 is back for one more grace, a week by default | State it in promise 19's conditions and the known issues, with an expected failure. Or answer 410 only once the nodes have the purge's row |
| b959be96: two tests in `starting_over.rs` get ten tries | Yes, since a pass need not wait for every answer | **Looser.** One good try in ten is enough, the pass need no longer fail, and no third pass is run. That a starved successor never goes round is stricter. So it isn't shown that answers are kept on a busy machine, which is their purpose | In every try, demand `failed`, and that the second pass asks no node that answered the first, but for the sum's |
| d9f82ebd: back-1's keys have bytes of their own | Not shown. Neither the commit nor the journal says how it failed | As strict on `undelete`, but **narrower:** no versions share a blob. Its comment suggests that many puts of the same bytes were too slow | Record the failure, and time such puts against 8a78b3d5 |
| 8a4195f5: commit-6's put hangs up | Yes. Its answer now waits for the ledger | **Narrower.** Its 503 used to show that it had been held up. Now the script passes even if it never reached the link | Have the control demand that the put took effect |
| 8a4195f5: operator-1's script | Its set-up is out of date | **Looser.** If a snapshot has brought the bucket back, it passes with no trigger. The fix keeps its own test | Keep the gateway from saving a snapshot, and restore the check of the set-up |
| 8a4195f5: filler-2 and recovery-2d rebuild their own ledger too | Yes. A rehearsal now fences it | The same verdicts, but **narrower:** no ledger runs on behind a rehearsal | Demand the fence's refusal first |
| 8a4195f5: fill-1 leaves out the record of edits | Yes, as `fill` is defined | Stricter on the rest, at 2% for 5%. Nothing limits how far `status` is below the file system's figure | |
| the planted bug `rule-3-old-report` names a unit test | No | **Looser.** 138 seeds missed it, so the simulator no longer shows that it guards that rule | A storm that delivers a report after the next switch |
| b003ad63: the disk's judged tests run by themselves | No | The same limits, loads and seeds. They meet a busy machine less often, which [is still a bug](bugs/C5.md) | |

### As strict, or stricter

- **The mirror's two tests** follow [a change of behaviour](bugs/mirror-undeletes.md), and `Deletions` demands the new one. A copy no longer mends a deletion by itself. The manual doesn't say that mirroring back after a rebuild may need `--overwrite`.
- **The scripts** of tokens-2, vote-2, third-3 and keeper-2 have the same verdicts. keeper-2 may now give any `--abandon` flag, but still reads the blob.
- **They follow the product, and are as exact:** the tests of pacing, numbering, `recent_rows.rs`, hash lists, the bound's time for edits, `node_secrets.rs`, the store's layout and the alerts. The crash at the worst moment has the same limit, and one exemption fewer.
- **Wider:** D12's test, `groups.rs` (whose 17th step redraws its sequence), `go_back_with`, and the storms, of which one now shares extents.

### What 8a78b3d5 had

Of its 39 tests whose names are missing, three only changed their form or name, and most are judged above. So are the limits that were taken out. These are the rest.

| test | successor |
| --- | --- |
| `a_retry_that_follows_a_rebuild…` | `across_a_rebuild.py` demands it on real processes, for a delete |
| `s5cmd_keeps_its_copies_when_a_listing_fails` | `s5cmd.rs` |
| `only_references_that_would_be_refused…` | It went with its code. The XML reader's tests have such references |
| `a_locked_master_whose_rows_have_expired…` | It is an expected failure again, for a cluster with no snapshot |
| `a_blob_that_was_deleted_in_a_gap…` | Only with a snapshot. **Still missing** without one |
| the two assertions of `narrow_marks.rs` | They are back, in `fleet/tests.rs` |

Three changed lines of `promises.toml` have an exception. One is in a new promise, about detours. One is stricter, since a deleted blob is no longer served for a second. The third rewords which late upload gets 503.
The manual now counts a revoked token's *commands* under what no server can do, though [recovery-8b](bugs/recovery-8b.md) names a design that would refuse them. That part is an open bug, and is listed as one too.

### What was restored

Nobody but their author has checked these.

| change | now | what was run |
| --- | --- | --- |
| 8548171a | **Not restored,** but the remedy is [a patch](patches/stricter-judge-of-rebuilds.patch), which has yet to pass all of CI's seeds. With it only a rebuild forgets a retired node's slivers, and only of stripes that no editor had a certificate for | The 12 seeds of `lost-ledgers`, and 64 of six other cases. All passed |
| 65d80776 | It is an open bug, [lost-purge](bugs/lost-purge.md), with an expected failure. Promise 19 is unchanged, and the cluster test still waits for the second purge | 30 runs |
| b959be96 | **Restored** to the old assertions, with one try. The remedy could still fail on a busy machine, where a pass with too few answers rightly asks everyone again. So the tests' clock now goes on only as their thread does | 300 runs, 20 at a time on two busy cores, and six that were frozen again and again for 1 to 5 s |
| commit-6 | **Restored** in the control, which demands that the put took effect. The run with the trigger still can't tell by itself | Both, on 46121276 |
| operator-1 | **Restored,** with its check of the set-up. To prevent the snapshot was not enough, since rows now expire only behind one. So the script also removes the old rows, as version 12 did | Both, on 46121276. Not on a program that has the bug |
| d9f82ebd | **Not restored,** so no versions share a blob there. The old script runs out of time on a busy machine, with 8a78b3d5 too. Puts of the same bytes are [no slower than they were](bugs/back-1.md) | Both programs in turn |
| a revoked token's commands | The manual has them only as a bug | |

**Not restored:** filler-2, recovery-2d, fill-1, `rule-3-old-report`, b003ad63, and the test of a blob that was deleted in a gap with no snapshot.
