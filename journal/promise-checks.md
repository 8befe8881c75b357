# Checks of the promises since 6b9345b

The promises were listed at 6b9345b, 84 in all, of which 79 can be checked on one machine. An independent check runs every node as its own process, records what
clients send and get while it deals faults, and judges that record. Every run but one was on a busy machine: a load of 55 to 250 on 32 cores, where it was noted.

| commit | seed | scenarios | requests | faults | changes | result |
| --- | --- | --- | --- | --- | --- | --- |
| 6b9345b | 101 | all 89 | 207,378 | 805 | 319 | 71 held. **8 broken:** B2, B4, B6, C3, C6, L6, L8, M2 |
| f698d1d | 202 | all 89 | 245,087 | 780 | 320 | 78 held. **1 broken:** C3 |
| f698d1d | 211, 212, 213 | `upload-across-restore` | 503 | 81 | 9 | held: all nine uploads that crossed a restore got 503 |
| 8ba77a6 | 33, 221, 222 | `upload-across-restore`, on an idle machine | 498 | 81 | 9 | held |
| 639b8fd, a debug build | 203 | 29 on changes, rot and chaos | 101,529 | 389 | 159 | the 41 that they exercise held |
| 8ba77a6 | 204 | 11 on restores, rollbacks and rebuilds | 20,863 | 68 | 19 | none broken |
| f9ad484 | 303 | all 89 | 241,519 | 733 | 311 | 78 held. **1 broken:** C3, as on seed 202 |
| 94f3bff | 404 | all 89 | 246,151 | 794 | 309 | 78 held. **1 broken:** C6 |
| 792a0ca | 505 | all 89 | 230,713 | 771 | 311 | 78 held. **1 broken:** C2 |
| 2af5bf9 | 606 | all 89 | 234,842 | 794 | 318 | all 79 held |
| e345fdc | 707 | all 89 | 232,767 | 750 | 310 | all 79 held |
| 579af4f4 | 808 | all 89 | 224,718 | 744 | 310 | all 79 held |
| 579af4f4 | 909 | all 89 | 226,839 | 774 | 313 | all 79 held |
| 20c134fc | 4104 | all 89 | 225,849 | 775 | 314 | all 79 held. The check waits for `/readyz`, so it doesn't meet what is left of [fourth-7](bugs/fourth-7.md) |
| 1134e219, the dev profile | 5105 | all 89 | 261,982 | 792 | 314 | 76 held. **3 broken:** S6, M3 and C13, the last because the check mistook the code |
| the same, with `--code redstuff` | 5105 | the 25 that are named for Red Stuff | 75,443 | 149 | 96 | C13 held. **1 broken:** S6 |
| 5fb92932, the dev profile | 6206 | all 89, one of them cut short | 266,654 | 727 | 287 | 70 held. **[9 broken](#5fb92932):** S6, C1, C2, C3, C4, C6, B10, K3, and C13 as before. A later run also broke B7 |
| e3e42944, the dev profile | 7307 | all 89, and 7 more | 320,950 | 821 | 334 | 74 held. **[5 broken](#e3e42944-the-program-of-020):** S6, and B7, C3, C4 and C6 by three late changes |

**On 1134e219** no blob was lost, and no wrong byte was sent. The load was 39 to 93.

- **S6, that an upload whose parts are saved can be finished,** broke 1,059 times in 48 scenarios. Each was a completion that raced another write of its key, and got the 400 of [tools-1](bugs/tools-1.md).
  That is meant, and the changelog has it, but it is a weaker promise. b7cba580 held it in the four scenarios that were run to compare.
- **M3, about a full fleet,** broke in `full-fleet-grid`. It is new since b7cba580: [fill-3](bugs/fill-3.md).
- **C13, about a rebuild's traffic.** The check gives no `--code` when it means Red Stuff, and the default is now the grid. That took 6.6 and 8.0 times, within its own limit of 12.
  A copy of the check that names the code measured 1.01 and 1.03, of 1.25. It adds `"code": self.shape.code or "redstuff"` to the settings in `Cluster.create`.

The runs of 639b8fd and 8ba77a6 cover later fixes to reading back and to the rebuild. They leave out the scenarios in which C3 was known to break.

**On 792a0ca, thirteen requests took over 10 s,** and at worst 17.1, in `power-cut-redstuff`. All succeeded. The machine's own disk seems to have stalled, for another cluster too: [D4](bugs/D4.md).
The same run found [called-lost](bugs/called-lost.md), which breaks no listed promise.

**On 94f3bff, one change of 309 was late.** In `chaos-thousand-shards` a sound successor took 22 s to rebuild 768 stripes, 10 MB in all, so the change took 24.3 s of 17.9. It is filed under C6 because another
node had been wiped, but it is a miss of C3. The load was 175 to 251, and a plain copy of 10 MB took 7 s, so the likely cause is [change-5b](bugs/change-5b.md). That is not proved. Run side by side afterwards,
f9ad484 and 94f3bff both passed that scenario and rebuilt at the same speed, but their faults fell differently. The three scenarios that change-8 had broken all held, and so did D5, with
[names judged through a rebuild](patches/recovery-6.patch).

**Before change-8 was fixed, C3, that a change finishes within its bound,** broke three times in each run, all from [change-8](bugs/change-8.md). A successor that was cut off from five peers held a change for 32 s,
of a bound of 16. One whose disk hung held it for 21 s, of 13 or 14, on both codes.

**Some passes are owed to the longer bound.** It has grown by the time to read back what is stored. With rot on a node that stays, a change took 30 s of 33, where it had taken 35 of 27.
So that pass, and C6's on one seed, don't show that change-8 is mended.

## 5fb92932

No blob was lost or denied, and no wrong byte was sent. M3 held again, and the 12 repros of b7cba580's bugs were all gone. A full CI and builds ran beside it, at a load of 130 to 507.

| promise | what happened | why |
| --- | --- | --- |
| C1, nothing is refused | 95 requests got 503 within f, in 8 scenarios | [The pace](full-processors.md), which the busy machine turned on in change after change. 90 were told of too many transfers for the nodes' processors. Five puts had been held for 8 to 10 s, and might have undone a later edit |
| C2, no stall over 10 s | 14 requests took 10 to 20 s, in 5 scenarios | Each began within 6 s after its gateway had begun to pace |
| C6, a change's bound with a wiped holder | three changes of `chaos-a-third` and `chaos-aged-hdd` were 2 to 9 s late | Time. They were waiting for holders to report ready |
| C4 and C6, in `chaos-thousand-shards` | a change ended at twice its bound, without a sound successor | Time. That node took 57 s for 4.6 MB, and began again four times, three of them for a sum that a survivor couldn't make |
| K3, healing, in the same | `fsck` had not ended after 120 s, which ended the scenario | Time. The margin was whole 37 s after the last fault, and rot was still being found and mended. Everything was then read back |
| C3 and B10, in `storm-redstuff` | 22.3 s, of a bound of 22.2 | Time. Two successors were still working |
| S6 | 1,135 completions in 47 scenarios | Every one got the 400 of [tools-1](bugs/tools-1.md), which is meant |
| C13 | 6.9 and 8.8 times, of 1.25 | The check takes the grid for Red Stuff. With the code named it measured 1.01 and 1.04 |

**The pace was a bug, and 1bc9673d has removed it.** The door took a pace for saturation, and any upload that ended in an error after a wait for a client that had given up.
So one upload under a wrong ID had others refused, where only 8 to 14 requests were open. The program without the pace was not checked here.

**To compare,** 9144305a, which has no pace, ran on the same seed, at a load of about 200 to 400. In four of the scenarios that had broken C1 and C2 it broke neither, and C6 once.
Then both builds ran two scenarios side by side. Both kept the storm's bound. Both broke C4 and C6 in `chaos-thousand-shards`, so that is older, and likely [change-5b](bugs/change-5b.md).
There the older also broke C1 and C3 once, and **5fb92932 broke B7,** with a change of 42 s for a bound of 17.5, which was still waiting for sound nodes. None of this was run on an idle machine, so it isn't proved that load is the only cause.

### Versions, locks, upgrades, folders and the mirror

[A new scenario](patches/check-versions.patch) ran on each ledger, on seed 6206. Twelve clients with an admin's token wrote, copied, locked and removed versions of 40 uneven keys. Nodes, gateways and coordinators were killed in six rounds,
and everything in two. That is beyond f at times, so it judges answers, and not refusals or time. Of 35,517 requests 22,906 met a closed port. At the end the ledger was rebuilt from a backup of the first seconds.

| promise | checks | broken |
| --- | --- | --- |
| A version has its own bytes | 3,538 | 0 |
| A confirmed version is found until it is removed | 2,676 | 0 |
| A removed one stays away | 1,155 | 0 |
| A write makes at most one version | 1,072 | 0 |
| The current version is the newest | 908 | 0 |
| A listing is whole, and in the order of time | 336 | 0 |
| A locked or held version can't be removed | 757 | 0 |
| A lock for compliance can't be shortened | 112 | 0 |
| A confirmed lock shows | 1,863 | 0 |
| A rebuild leaves a key's versions as they were | 80 | 0 |
| `mirror --follow`, killed once, has every version's bytes, in order | 944 | 0 |
| `put -r --to` and `get -r` keep a folder's bytes and dates | 26 | 0 |
| `upgrade --finish` is refused until all are new, and then works | 6 | 0 |
| S6 | 189 | **19,** by tools-1, though with versioning the completion would destroy nothing |

The next release was the same program, posing as it. The cluster ran mixed, was taken back, and was then upgraded. The judge caught all six doctored histories.
Not checked: lifecycle rules, a lock's end, locks through a failover, lesser roles, `mirror --delete`, and `get -r` on unsafe keys.

## 2b1e6720

The same seed, 6206, ran again once [the pace](full-processors.md#why-the-pace-was-taken-out) was out: 89 scenarios, 271,354 requests, 775 faults and 315 changes. **77 of 79 held.**
S6 and C13 broke, and the examples in the report are like those above. The machine's load was under 100 this time, so the run doesn't show that the pace alone had broken C1 and C2.
The scenario of versions, locks and the mirror was not repeated.

## e3e42944, the program of 0.2.0

**No blob was lost or denied, and no wrong byte was sent. 74 of 79 held.** Seed 7307, in the dev profile: 96 scenarios, all played to their end, with 320,950 requests, 821 faults and 334 changes.
They were the 89, the two of versions, and five again with `--profile archive`: churn, f in every epoch, the whole fleet, a power cut and a lost ledger. Those five kept their own n and f, so they didn't have the profile's f or its eight turns.
Scenarios that are named for Red Stuff had it, and the rest the grid wherever n suits it. All ran on ten cores, which they shared with the workloads below and a full CI, at a load of mostly 110 to 320.

| promise | scenario | what happened |
| --- | --- | --- |
| S6 | 51 of them | 1,437 completions got the 400 of [tools-1](bugs/tools-1.md), which is meant |
| C3 | `chaos-aged-hdd` | a change had run for 37.2 s, of a bound of 18.9 |
| C3 | `rotten-stayer-redstuff` | 41.1 s, of 35.3 |
| B7, C4, C6 | `chaos-thousand-shards` | 38.3 s, of 17.3, and it finished without six sound nodes |

The likely cause of the three late changes is [the crowded machine](bugs/C5.md). That is not proved: they were not repeated on an idle one.

The guarantees now have 25 promises, and [promises.toml](../tests/promises.toml) lists their claims. The newer ones were checked so:

| promise | how | result |
| --- | --- | --- |
| 19, locks; versions and the mirror | the scenario of versions, on both ledgers | held but for S6, with 1,208 checks that a locked version stays |
| 18, rolling upgrades | the same, with the program posing as the next release; two rolling restarts | held |
| 24, scopes | [a script](patches/check-events.patch) that kills a node, a gateway and a coordinator six times, under four clients | 294 requests outside a scope all got 403 |
| 24, events | the same | each of 786 confirmed puts had one, and those of 297 keys were their edits, in order |
| 19, undelete | the same | 61 of 61 keys came back right |
| 16, overload | only the check's two older scenarios | held. The shares of capacity were not checked |
| 14, reading back in turns | not checked beyond the five scenarios above | |

### Regression scripts

All 255 ran on 8ff8481d, which lacks the last two fixes, 20 at a time and at a load of up to 210. 234 went as listed. The other 21 ran again on e3e42944:

- 17 had lacked a Python module. With it they passed.
- aside-3 and doubt-4 had not healed in their 25 s, and now passed. doubt-4's first run shows it healed afterwards; aside-3's had 4 blobs of 100 left.
- **slots-2 showed in all three runs,** with small reads of up to 5.5 to 7.7 s, where 3 is allowed. So did b7cba580 beside it, with 5.5 s, and it never had that bug. That points to the load.
- **slivers-6 couldn't be set up in any of three runs,** though b7cba580 passed beside it. An upload failed, or no `fsck` passed within 40 s; the script doesn't say which. This is not traced.

### Workloads

No request failed in any of the first five runs, at a load of 110 to 320. The two with violations were repeated once the CI had ended, on all cores and at a load of 45.

| workload | crowded | repeated |
| --- | --- | --- |
| `frozen-node`, `ingest` | no violation | |
| `false-alarms` | no violation, with a stall of 20 s where 30 is allowed | |
| `gray-failures` | **two sick nodes were not replaced in time.** Four changes each finished without 11 to 21 of the 50 nodes | no violation |
| `deleting-in-a-change` | **75 s, of a bound of 64, and space was not freed in time.** Nodes logged a slow ledger | no violation |

**Not run:** `storm-400` on Red Stuff and with the profile, and the 234 scripts on the final program.

## 6417779f, with more promises

**No certified blob was lost or denied, and no wrong byte was sent. Three new bugs showed:** [audit-1](bugs/audit-1.md), [audit-2](bugs/audit-2.md) and [audit-3](bugs/audit-3.md). 0.2.0 has all three.
The machine's load was mostly 150 to 450, and it lost about half its time to its host.

| scenarios | seeds | requests | faults | changes |
| --- | --- | --- | --- | --- |
| 76 of the 105 that judged 0.2.0 | 21701, and 3 and 5 for one each | 226,418 | 764 | 215 |
| 29 of [36 new ones](patches/check-more.patch) | 1 to 9, and 21701 | 49,602 | 499 | 59 |

The other older ones were stopped, or not begun, for lack of processors and time. Among them are those on overload, blackouts, power cuts on ext4, the margin, strangers and a new secret.
IDs with `0.2/` are those of the list of 0.2.0's promises.

| promise | what happened | why |
| --- | --- | --- |
| 0.2/W1, once | a `put --to` that spanned a rebuild made two versions | [audit-2](bugs/audit-2.md) |
| 0.2/Q11, acknowledged edits | two runs of `undelete` had exited with 0, and a rebuild dropped both | [audit-3](bugs/audit-3.md) |
| 0.2/M3, dates | empty files kept their old dates | [audit-1](bugs/audit-1.md) |
| 0.2/O12, deletes on full disks | with every disk filled to its last byte, batches of 1,000 deletes got 503 | The record of edits keeps only 64 KB to 1 MB of room ahead (`store/src/edits.rs`). Promise 22's conditions admit that, and promise 17 doesn't |
| S6 | 624 completions in 36 scenarios | All got the 400 of [tools-1](bugs/tools-1.md) |
| C3, C6, B10 | ten changes in seven scenarios were 2 to 18 s late | Likely [full processors](bugs/C5.md). That is not proved, and all four changes with a rotten stayer were late. There each sum that a survivor can't make ends the successor's whole pass (`add_up`, `node/src/heal/grid`), and the successor finished just after the rotten node. At a load of 70 to 120, `rotten-stayer-grid` took 18 and 15 s on the same seed, of 23 and 25 |
| C1 | one read of 3.4 s got 503, "the blob has been deleted" | Its key is overwritten all the time, and the check's grace is 2 s |

Two scenarios that were cut short broke more, and neither is traced further. In `churn-redstuff-flash-sqlite` a change gave up at its bound on a node with no fault (C4).
In `power-cut-grid`, on a saturated disk, 30 requests took over 10 s (C2), and an `fsck` job had not ended 120 s after a power cut (K8). The next job took 50 s.

### What was added

| scenarios | what they do | result |
| --- | --- | --- |
| `owners-*` | Each bucket has one client, so a model gives every answer: suspended versioning, governance, legal holds, copies, parts, batches, settings, paging and each flag of `undelete`. They run behind the bad proxy, through storms, a failover, the replacement of every node, and rebuilds in which a node fails | 16,968 steps held |
| `clerks-*` | Commands go through the bad proxy, as they now do in the older scenarios too | held |
| `cuts-in-collection-*` | 37 partitions, some one-way or lossy, while blobs pass between keepers just as their grace ends, and slices are released and come back | 2,576 reads held, also after a rebuild |
| `failing-syncs-*` | A failed sync drops its pages, which go on showing, as on Linux. Processes restart, and the power is cut | 1,908 failed syncs on nodes, 126 under SQLite, and 14 power cuts lost nothing |
| the others | Scripts for roles, folders, the mirror, lifecycle rules, lost objects, full and covered disks, and empty, unsafe and doubled ledgers | as above, and the rest held |

Of the 149 promises of 0.2.0 that had no rule, 78 now have one, mostly for only some of their clauses. Days pass by moving a stopped ledger's clock.
These could be checked on one machine, and still have none: H4, H5, F3, C17, K10, V14, V16, A16, E13, Z13 to Z15, Z18 and Q17. The other 57 need days, scale, a browser, packages or other releases.

One older rule was changed. It wanted delete markers last in a page, as the manual said before [record-3](bugs/record-3.md). It now wants versions and markers in one order, the newest first, which is stricter. Nobody else has read that change yet.
The owners' model has no self-test. With one confirmed write taken out of a history it objected in 187 of 265 cases. It can miss a value that is overwritten before anybody reads it.

## 2838975a

**Within f no certified blob was lost or denied, no wrong byte was sent, and no change was late. Eight new bugs showed,** of which three undo a confirmed edit and one lets a deleted master expire.
All 168 scenarios ran on seed 31901, also those that the last check had left out: 506,304 requests, 1,996 faults and 441 changes, at a load of 60 to 220. Of the 218 rules that they exercised, 209 held.

| promise | what happened | why |
| --- | --- | --- |
| 0.2/D6, undelete | a master's grace ran out while full disks refused `undelete` | [tally-8](bugs/tally-8.md), which 0.2.0 doesn't have |
| 0.2/W1, once | ten retries of `put --to` undid a later put, copy or delete | [tally-1](bugs/tally-1.md), [tally-6](bugs/tally-6.md) and [tally-7](bugs/tally-7.md) |
| 0.2/V5, locks | 66 repeated writes of `add` tokens didn't get the bucket's default | [tally-2](bugs/tally-2.md) |
| 0.2/A7, listings | a version was listed a byte too long, while the fleet was starting | [tally-4](bugs/tally-4.md) |
| 0.2/D12 | `undelete` said that it had left alone a key that it had replaced | [tally-5](bugs/tally-5.md) |
| 0.2/O12, deletes on full disks | two batches got 503 | as on 6417779f |
| S6 | 1,026 completions in 46 scenarios | All got the 400 of [tools-1](bugs/tools-1.md) |
| N1, a sick node's fault | a flash node whose disk hung showed as `silent`, and not as failing its reads or writes. It counted against f, and was replaced | Not traced. It showed in both runs, with `strace` holding the calls. A hard disk's node is named rightly |
| 0.2/H7, moved files | `meddled-disks-hdd` objected | The check's mistake: it looked for `log-*`, where a hard disk has `wal-*`, and so moved nothing. With that mended it held |

[tally-3](bugs/tally-3.md), a lock that is wrongly refused, has only its script. `resume` ended incomplete, since the check's own relay met the gateway that it had killed. It held when it was played again.

Random load found tally-4 and tally-5, and an older scenario tally-8. A new one found tally-6. The other four were first seen in the code.

### More scenarios

They are in [the same patch](patches/check-more.patch). Their rules have no self-test, but for `studio-*`.

| scenarios | what they do |
| --- | --- |
| `studio-skews-*`, `studio-pauses-*`, `owners-pauses` | Clients' clocks are up to 500 s out, and servers' step by up to 400 days. Machines pause for up to 17 s, and the proxy holds tries for about 30 s |
| `lost-answers-*`, `slow-completions` | Each way in which `put --to` saves a file loses its answer, before a put, a copy or a delete. Hours may pass, or a rebuild. A completion waits for paused nodes (A16) |
| `lock-limits-*`, `one-wrong-clock` | Tokens' limits and buckets' defaults, through a rebuild. Expiries, locks and dates under one wrong clock |
| `scopes-in-outages-*`, `hold-events` | A blob leaves a scope in seven ways, unseen by the reader's gateway. The events of holds must add up to the holders |
| `two-ledgers-locks`, `missing-edits`, `records-heal`, `left-out` | What a rebuild makes of two histories' locks (V14), of missing edits (V16), and of a node that is left out (Q17) |
| `bad-sectors-*`, `rotten-duplicates-*`, `handoff-ends`, `survivors` | H4, X4, F3 and C17. Sectors are garbled, and don't fail their reads. No survivor sends a wrong result |
| `secrets`, `second-cluster` | Parts of Z13 and Z18, and K10 |

`studio-skews-*` sends nothing to a gateway whose clock is over 10 minutes out, as a balancer would. Its first draft did, and got 403 `RequestTimeTooSkewed`, also for retries of calls that had taken effect. The guarantees except S3's signatures.

E13, Z14 and Z15 still have no rule. Nor has H5, which is about one node's slivers. A first try at it flipped bits on over 2f shards, unseen, and sent the blob again.
The HTTP API, S3, `put` and `put --to` all confirmed it, and it couldn't be read. Promise 8's claims admit that, since the nodes must "know what they lack", but promise 1 doesn't. Once a read has failed, all four restore it.

Three things were changed in older scenarios, and nobody else has read them yet:

- Tokens that lock for compliance now have `--longest-lock 2y`, as the manual asks.
- `sick-nodes-processes` chose its faults by the cluster's code. With the default code it dealt the disks' faults, and no crash loop, freeze or cut. It has those again, and held but for S6. What it did meanwhile is now `sick-nodes-flash`, the 169th.
- `meddled-disks-hdd` moves `wal-*` too.

## ac8b4ae7

**No certified blob was lost or denied within f, and no wrong byte was sent.** 20 scenarios of [the patch](patches/check-more.patch) ran on seed 52001, at a load of 100 to 250: 55,378 requests, 366 faults and 66 changes.
They were those on cuts during collection, failing syncs, 10,000 parts, very many versions, lifecycle rules and rebuilds. Only `unseen-rot` broke a promise, 0.2/H5: [herald-1](bugs/herald-1.md).

An earlier run had called 0.2/E1 and E2 broken in `hold-events`. **That was the check's mistake.** 2fa7b280 took `holder` out of a `hold` event, in the manual too, and the check still read it there.
It now takes a hold's holder from `by`, and also demands that `by` is set and `holder` is not. It held on the same seed, and on one more. Nobody else has read that change yet.

| new scenarios | what they do | result |
| --- | --- | --- |
| `followers` | Six followers, with different roles and filters, are restarted from their cursors through a failover, a storm and two rebuilds. A lifecycle rule and `undelete` work meanwhile, and the feed must add up to the listing | held, on two seeds |
| `long-feeds-*` | Searches through 42,000 events, across each limit of a page, before and after a rebuild | held |
| `event-dates` | A gateway is cut off in the midst of deletes. No event may be dated before a listing that had its key | [herald-2](bugs/herald-2.md) |
| `most-parts-*`, `most-versions-*` | 10,000 small parts through the HTTP API, and up to 100,000 versions of a key, through a rebuild | held |
| `most-overwrites-*` | `undelete --since` among 2,400 values of a key, and a rule that keeps the newest 100 | held |
| `log-limit`, `ended-secrets`, `unfinished-handshakes` | E13, Z14 and Z15 | held in an earlier run, and not run again |

Their rules have no self-test. [herald-3](bugs/herald-3.md), [herald-4](bugs/herald-4.md) and [herald-5](bugs/herald-5.md) were first seen in the code, and have only their scripts.
Still not checked: 10,000 parts through S3, which take 50 GB, and failing syncs under PostgreSQL.

## d0635879

**No certified blob was lost or denied within f, no wrong byte was sent, and no change was late.** 95 of the 183 scenarios ran on seed 63001, at a load of 25 to 260: 342,178 requests, 1,074 faults and 196 changes.
Those on the order of edits, failovers, rebuilds and events came first, and each was played to its end. Of the 137 rules that they exercised, 134 held.

| promise | what happened | why |
| --- | --- | --- |
| 0.2/W9, overlapping uploads | Once, in `studio-storm-sqlite`, a completion got 200 over a confirmed `put --to` that had begun 0.1 s after its upload | The product. The put came 2.2 s after its gateway had thawed, and `start_of_put` gives no commit number to a put that may have waited. [tools-1](bugs/tools-1.md) has that limit, and so has 0.2.0's code, but the manual promised the 400 with no exception. This was traced in the logs and the code, and has no script |
| S6 | 424 completions in 16 scenarios | Every example in the reports got the 400 of tools-1 |
| 0.2/V11, a rule that aborts uploads | In `days` an upload was still listed just after it fell due | The check, which waits only for versions. 0.2.0 fails it too. With a wait added the upload went 8 s later. The patch doesn't have that wait |

**The [roll from a807bacb and back](../tests/regression/upgrading/a-fleet-rolls-from-the-last-release-and-back.py) passed,** with its two failovers and its rebuild. Its editors made 2,980 steps on 343 keys, and no answer was wrong.

`a_leaver_and_a_helper_lose_index_files` also ran on Red Stuff, on a disk in memory. At a load of 110 to over 200 it failed all five runs, with a late change or stalls. One was of a program from before these fixes.
At a load of 40 it passed both runs, and the grid passed its one at about 200. That points to [full processors](bugs/C5.md).

**Not run:** the other 88 scenarios. Among them are those on power cuts, partial partitions, cuts during collection, long handoffs, failing newcomers, sick nodes, frozen coordinators, stale gateways, over f failures, full fleets, roles, secrets and the largest counts.
Nor were the workloads or the regression scripts, and no later commit was checked.

## cc34f8d3

**No certified blob was lost or denied within f, and no wrong byte or stale answer was sent.** All 183 scenarios were begun on seed 91001, with a debug build at a load of 300 to 1,900. 23 ran again on a build of about 7f632c4f, 13 of them because PostgreSQL couldn't start on that machine for a while.
In all that was 728,144 requests, 2,007 faults and 469 changes. The 45 on restores, rebuilds and failovers came first, and the others had `read-leases always`. The 17 repros that had been open at 8a78b3d5 no longer show.

| promise | what happened | why |
| --- | --- | --- |
| K3, that `fsck` is clean within 120 s | It hadn't ended, in five scenarios, though the margin was f. Two passed in another run | **`fsck` is slower,** by [its second reading](bugs/slow-fsck.md), and the load grows meanwhile. Release builds side by side in `power-cut-redstuff`, on a busy disk: 58 s for 448 blobs and then over 120 s, where 8a78b3d5 took 11 s for 382 and 17 s for 616. In memory it was 14 s against 9 |
| C3, C4 | A late change, and one that finished without a sound node, in the two `rotten-stayer` scenarios | Not traced. The load had just been at its highest, and both held on the later build |
| N1 | A node whose disk hangs shows as `silent`, and not by its errors, in `sick-nodes-flash` | [The check's own doing](bugs/hung-silent.md). 8a78b3d5 does the same on this seed |

**Eight were not played to their end.** `power-cut-redstuff`, `control-sqlite` and three of the four `churn` scenarios ran out of time, mostly in `fsck`. `control-postgres`, `chaos-a-third` and `chaos-thousand-shards` met a machine that had no process IDs left, and the last never started.

The other failures were the check's, and [the patch](patches/check-version-13.patch) mends them. The rules marked * now allow more than they did, and [a second reading](loosened-tests.md#after-cc34f8d3) found four rules wider than they need be.

| rule or scenario | it didn't know that |
| --- | --- |
| 0.2/E1, E8 and W9 | an upload that a later one has passed has the event `earlier_put`. It now demands that a write overlapped it |
| D5* | such an upload takes effect at any time from its beginning, and not only during its completion |
| S6* | a completion gets 400 after a copy, a write with a condition, or a pause |
| 0.2/K6* | a command fails if the ledger was rebuilt between its tries |
| 0.2/D9 and D12* | `undelete` exits with 1 after a purge, and may keep that key |
| 0.2/Q18 | a rebuild that lacks no edit gives no hold |
| `stale-standby`, `left-out` | a promoted server catches up by itself, and only a scan leaves a node out |
| `left-out`, `rotten-duplicates` | a disk has ciphertext |
| `days` | a rule aborts an upload some seconds after it is due |

Each scenario now ends by comparing `usage` with the listings, which always agreed.

## 0.3.0

**No certified blob was lost or denied within f, and no wrong byte was sent.** A grace can end a second early, and three bugs showed: [hash-lists](bugs/hash-lists.md), which is fixed, [young-gateway](bugs/young-gateway.md) and [ten-names](bugs/ten-names.md).
[A second patch](patches/check-0.3.patch) lists 39 more promises, has rules for 38 of them, and adds 39 scenarios. The machine's load was 200 to 900 in the first run, up to 470 in the second, and about 100 in the last.

| commit | seed | scenarios | requests | faults | changes | result |
| --- | --- | --- | --- | --- | --- | --- |
| 0d8fdf19, the dev profile | 101001 | the 183 older ones | 618,074 | 2,012 | 429 | C3 and K3 broke, and six did not end |
| ace5d2fe | 102001 | all 220 that there were | 697,392 | 2,257 | 544 | All ended, and 258 rules held. **C1 and B11 broke** in one, by young-gateway |
| 46121276 | 103001 | 167 of 222, first those near what had changed | 535,767 | 1,705 | 409 | **D1 broke** in one. A4 and V10 did by the check's mistake. |

Eleven more scenarios of the last run were spoiled, since their disk was unmounted by mistake. Their refusals are not counted.
**But `studio-unmarked`, one of them, had two objections that this doesn't explain.** An unmarked try that was 4.5 s late took effect after its retry and a later edit (0.2/W8), which looks like [late-call](bugs/late-call.md), and is not traced.
And a version that `undelete` had made showed no tag, where the model had one (0.2/V2). A repeated put had made two versions of those bytes, only one with the tag, and the model tells them apart by size alone. That scenario passed on ace5d2fe, with another seed.

The last build's `--version` still named ace5d2fe, though it had the later code. The new scenarios had first run on 0d8fdf19, 37c2e275 and a draft of shared extents, on seeds 101002 to 101007.

| promise | what happened | why |
| --- | --- | --- |
| K3, that `fsck` is clean within 120 s | On 0d8fdf19 it hadn't ended in three scenarios with Red Stuff, and three more ran out of time, much of it in `fsck`. So did three of six that were repeated on 37c2e275 | [slow-fsck](bugs/slow-fsck.md), on full processors. All held once that was fixed |
| C3 | On 0d8fdf19 a change took 50 s of 34 in `churn-grid-hdd-sqlite`, and one 26 s of 21 in `chaos-thousand-shards` | Likely [full processors](bugs/C5.md): sound nodes were still at work. That is not proved. None was late on 37c2e275 or ace5d2fe |
| 0.3/H1 | `put --mhl` exited with 0 for three damaged deliveries | [hash-lists](bugs/hash-lists.md). The scenario failed before the fix, and passes since |
| C1, B11 | 14 requests got 503 in 3 s, in `f-in-every-epoch-redstuff` | [young-gateway](bugs/young-gateway.md) |
| D1, the grace | In `stale-plain-sqlite` a dropped blob got 410 after 1.76 s, of a grace of 2 s. It did so in both runs of seed 103001, and on 37c2e275 | Its grace began just after the ledger had been locked for 3 s, while a coordinator was frozen. By reading, that one moves the ledger's clock on by up to 1 s when it thaws (`ClockOffset`, in `ledger/src/database.rs`), so a grace can be a second short. 8a78b3d5 has that rule too. **It is not fixed** |

### What is newly promised

The patch's `PROMISES-0.3.md` has each one. Most scenarios do some work before or during each *ordeal*, and verify all so far after it.
The ordeals are a change with a crash, a failover to a standby that lacks the work, a catch-up from a backup, and the loss of the ledger after a snapshot.

| IDs | promises | scenarios |
| --- | --- | --- |
| U1, U2 | A begun upload outlasts the ledger's outage, and a new one gets 503 | `flowing` |
| O1, O2 | Uploads go round up to 2f shards, and what they save is kept. The rule allows 10 s, where about 3 are promised | `detours-*` |
| L1 | No stale answer under a read lease, with processes paused for about its length | `leases-*` |
| C1 to C3 | Catching up, by command or by itself, and the snapshot | the ordeals; `owners-recoveries-*` and `studio-recoveries-*`, whose lost work is a storm, a change or a detour |
| X1 to X4 | Disks show nothing; keys and secrets change; a recovery key is enough; a missing key deletes nothing | `ciphertext-*` |
| P1 to P3 | The rewrite of 8a78b3d5's blobs ends, and changes no fact about them | `rewrite-*`; `stale-plain-*`, which then restores a backup from before the upgrade |
| G1 to G3, S1, S2 | Rights, groups and sign-ins fit a model, and what is taken away stays away and ends its transfers | `rights-*`, `ended-transfers` |
| Q1 to Q3 | Quotas hold in a race, refuse nothing else, and `usage` adds up | `quotas-*` |
| R1 to R3 | The record has just the reads that were made, in ten ways, and only auditors see it | `reads-*` |
| R4 to R6 | A revoked link in nine spellings, networks at eight doors, and `--no-links` | `links-*` |
| Y1 | Rules expire just what is due, and `undelete` brings it back | `expiry-*` |
| M1, M2 | The whole mirror has every bucket and version, and no right that has been taken away | `whole-mirror-*` |
| Z1, Z2 | A folder's ZIP, and the page's search in Chromium | `zips-*` |
| N1 | `events --post` misses nothing, through refusals, redirects and restarts | `posts-*` |
| H1 | `put --mhl` | `deliveries` |
| D1, D2 | Small blobs outlast their neighbours, and the record of edits outlasts every node | `neighbours-*` |

By hand, a ZIP of 4.5 GB with a file of 4.4 GB passed `unzip` and Python's test, and 19 respellings of a hash list were read rightly.
**Not checked:** the wait of 4 s when a lease's nodes fail, an answer that waits for 30 minutes, and what needs scale, packages or a real issuer. The new rules are a scenario's own observations, and have no self-test.

### Changes to the check

The four rules that [were too wide](loosened-tests.md#after-cc34f8d3) are narrower, and D5 and S6 have six more doctored histories. **Nobody else has read any of this yet.** Those marked * allow more than they did.

| rule or scenario | now |
| --- | --- |
| D5 | A completion takes effect within its own request. It may leave in place the value of a plain write that overlapped its upload, or of a copy or a conditional write that may have followed one. A first draft lacked that last part, and wrongly objected twice |
| S6 | The 400 must say that a later upload has passed it, and the pause must be that of the rival's own gateway |
| 0.2/D12 | Only a key of which the model has removed several versions by ID may be kept |
| 0.2/W9 | The other write must also have begun before the completion ended |
| 0.2/A4* and A8* | An upload in parts may be gone if the ledger was rebuilt or caught up meanwhile, as the manual says. A8 knew that only of a rebuild, and only for writes |
| `studio-skews`* | A gateway whose clock was far out is left alone for 2.5 s, and not 1.5, since libfaketime takes up to 2 s to set it right. It had once given 403 after 1.8 s |
| `sick-nodes-flash`, and hung disks* | Reads of the page cache don't hang: see [hung-silent](bugs/hung-silent.md) |
| `days`* | The rule that must be refused has a date, since one with days is now accepted. It waits up to 30 s, and not 15: a marker that a rule has just left alone seems to take a second pass, and those are 10 s apart. V10 broke twice on seed 103001, and held on it with that wait |

The new scenarios' own first mistakes were these. Expiry takes both the date and the ledger's clock. A scan's spare copies count as plain until `abandon-after`. 8a78b3d5 refuses a completion that has been passed.
And a proxy's copy of a request took effect again when the ledger's clock was moved by a day meanwhile, though after a real day its signature would have expired.

### The earlier repros

Of the 132 scripts for 0.2.0's bugs, 124 were gone on ace5d2fe. All 17 for those of 8a78b3d5 were gone on 46121276. On 37c2e275 one of those got 503, and couldn't set its case up.

| the other eight | |
| --- | --- |
| public-3, public-5 | They sign with version 2, which is now refused. Their adapted copies in tests/regression passed on 46121276 |
| commit-6, tokens-2 | They expect a put to give up, where it now waits for the ledger. Their adapted copies passed too |
| backup-8, tokens-6 | **Not run:** they need programs of older releases, which weren't at hand |
| grid-1, stress-2 | **Not judged.** They time a change, and need idle processors. grid-1 showed, with 88 s for a bound of 69 and no core idle, and stress-2 found the machine too busy |

## The referee

One run of each on 792a0ca, with priority over other work on a machine whose load was 200 to 640. The figures are the change and its bound, in seconds. No request failed, and no stall passed 3.6 s.

| workload | Red Stuff | grid |
| --- | --- | --- |
| `fleet-storm` | 61.5 of 65.3 | 37.4 of 41.8 |
| `fleet-2000` | 39.9 of 65.3 | 22.3 of 40.8 |
| `storm-400` | 31.7 of 73.4 | 19.9 of 41.9 |
| `deleting-in-a-change` | 39.9 of 115.0 | 23.5 of 63.8 |
| `hard-storm` | 80.1 of 172.8, and **a warning:** uploads reached their cap | 26.7 of 58.4 |
| `slow-disks`, without its grace | **unfinished at 120,** of 217.2 | **74.9 of 73.8** |

The other nine had no violation or warning. [storm-1](bugs/storm-1.md#reading-once) has the fix for those three, and their later runs.

## The repros

**On 579af4f4, with the [patches](patches), none of the 56 black-box repros showed its bug.**

On f698d1d, 53 of the 56 black-box repros no longer showed their bug. These did, and their pages say what has been done since:

- [recovery-6](bugs/recovery-6.md): a rebuild forgets newer names and revocations.
- [change-8](bugs/change-8.md): a partial partition makes a change take 23 s, of a bound of 11.6.
- [store-9](bugs/store-9.md): deletions on hard disks make it take 72 s, of a bound of 55. It also finds deleted bytes still on the disks, as it does on 6b9345b.

**One of the 53 passes without a fix.** A successor that was away still holds a change for 116 s, but the bound has grown from 102 s to 161.

## Seen, and no promise broken

In `power-cut`, on a shared disk, one of two coordinators on SQLite got `database is locked` four times. Three times it was called dead, and twice an `fsck` took 20 s.
Uploads went on. SQLite's lock has no queue, which is the likely cause, and 6b9345b logged the same error in other scenarios.
The two builds were then run side by side on seed 202, to compare them. Neither showed it, and both held every promise. It is [fixed](bugs/sqlite-lock.md) since.

## Changes to the checks

Both [patches](patches) were applied. [recovery-10's](patches/recovery-10.patch) was read by someone who didn't write it. It looks for SQLite's lock in the coordinator's child too, and
again after 0.2 s. That only narrows what counts as caught in a transaction, and a run that catches nothing fails. The freeze still lasts 25 s, and it fell within the change.
On PostgreSQL the second look starts L3's 5 s about 0.3 s later. The lock was free 2.2 s after the first attempt to freeze, so the verdict doesn't depend on that.

Two more came later, and each was read by someone who didn't write it. [recovery-6's](patches/recovery-6.patch) excuses fewer names after a rebuild than the original does.
[change-3's](patches/change-3.patch) gives the repro's clones the join secret, since a node's own no longer serves under another name.

## One library for the scripts

The scripts were in 48 folders, named for the test that had found them, and each had its own copies of the libraries: 31,000 lines. They are now in [tests/regression](../tests/regression), by subject.
The copies were of eight families, with different methods and different waits. One rig for all would have meant rewriting 277 scripts, and each could then have stopped showing its bug unnoticed.
So each family became one module, its fullest copy with what the others had added, and what they all shared went to `base` and `faultfs`. A script's imports and a few names were changed by a program.

To check it, 76 scripts ran before and after against d0dc5ecb, where most of their bugs show. 50 showed both times, 18 neither time, and 7 couldn't be set up either time. One broke, since it
replaces a method of its library. 132 more ran afterwards against b7cba580, and two broke, which replaced `time.gmtime`. All three are mended. Those that take over 45 s were mostly not run.
