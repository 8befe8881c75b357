# An independent check of the promises

**The program has since been [ported to the test kit](test-kit.md) and removed.** The commands below work at b2838ed.

The tests and the drill were written beside the code, so they may share its blind spots. `scripts/check-promises` was written
from the project's requirements, the README, `docs/` and the program's own help and OpenAPI description, without reading the source or the drill.

**It found one broken promise, which loses a certified blob** ([below](#1-a-restored-ledger-can-go-unnoticed-and-then-a-certified-blob-is-erased)).
Everything else that it checks held in eight full runs: 141,364 requests, 302 changes, and 1,017 kills and freezes.
After the fix, [a second check](#the-second-check) found no broken promise, and says what is left of that one.
[Three more rounds](#three-more-rounds), with PostgreSQL and twice the acts, found two more broken promises, both since fixed.
That section has the present list of what is and isn't covered; the lists before it are as they were then.

## The promises

| promise | check |
| --- | --- |
| Success comes only with a certificate for that BLAKE3 ID and size, from n − f shards. With more than f down, uploads are refused. | `saved_only_with_a_quorum` |
| An upload's certificate verifies offline in a later epoch. An altered one doesn't. | `certificates_verify` |
| A cut upload, native or S3, one under a wrong ID, or one from a reader's token makes no blob or name. | `nothing_invented` |
| Whatever fails, no byte, length or range is wrong, even before a cut. | `right_bytes` |
| A certified blob is never denied: a duplicate, a twin, a revived one, one that raced its upload's expiry, or after a restore. | `never_denied` |
| It comes back whole after any number of changes; with 2f down; when f missed it and f others are wiped; after `retired` nodes are wiped; after everything is killed; after `ledger rebuild`. | `still_readable` |
| What may work later is 503 with `Retry-After`. Native errors are `problem+json`. | `only_retryable_errors` |
| Within f, a change refuses nothing, and holds nothing up for 10 s. | `changes_refuse_nothing`, `stalls_are_bounded` |
| A change finishes within the plan's bound, though leavers or successors fail. | `changes_keep_their_bound` |
| An S3 write, conditional or multipart, shows at once in every gateway's reads and listings. | `names_are_linearizable` |
| A blob stays while a hold or name keeps it, and for the grace period. An upload, copy or restore that races deletion is never lost. | `only_unkept_blobs_go` |
| Parts go through any gateway, in any order. A killed `put` or `get` can be run again, and `get` leaves a whole file or none. | `transfers_resume` |
| Empty, old and rotten disks heal, and `fsck` comes clean. A stuck change can be superseded. A dropped blob answers 410 and gives its space back. | `the_run_ends` |
| Garbage on a disk crashes no process. | `no_process_dies` |

**Promised, and not checked here:** PostgreSQL and its failover; power cuts; partitions; full and slow disks; clocks; overload;
scheduled changes; maintenance; repair traffic and its rate; that a resumed transfer sends *only* the rest; that looked-up blobs
stay readable without the ledger; the 408; TLS, outsiders and secrets; most roles; S3's checksums, paging and signed URLs.

## The method

Nineteen clients each pick one of three gateways for every request, and write down what they sent and got. Meanwhile ten acts are
played twice, in an order that the seed picks. Then the clients rest, everything is read back, and five acts follow that are beyond f
or harm the ledger. `scripts/promises/acts.py` reads as their list. The verdict is made from the record alone.

Names and holds are checked by searching for one order of the requests that explains every answer. A request that got a 503 or
no answer may take effect at any later time, or never.

Refusals and stalls are judged only in the four acts where nothing but nodes fail, within f. The machine was very busy, with a load of
up to 1,050 on 32 cores, so the checker notes when it was itself kept waiting. That was never needed: the
longest such request took 1.5 s, and no change used more than 44% of its bound.

`--doctor RECORD` alters one event at a time, 18 in all and at least one for each check. All 18 were caught, on seeds 4 and 12.

## The runs

| commit | seed | nodes, n, f | requests | blobs | changes | kills, freezes | disks harmed | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cf3833a | 2, last acts only | 7, 7, 2 | 852 | 24 | 1 | 15 | 7 | kept |
| cf3833a | 4 | 10, 40, 8 | 7,271 | 298 | 20 | 75 | 25 | kept (a) |
| cf3833a | 1 | 10, 1,000, 200 | 7,564 | 322 | 21 | 75 | 25 | kept (a) |
| cf3833a | 7 | 12, 100, 18 | 14,385 | 613 | 40 | 146 | 42 | kept (b) |
| cf3833a | 8, two acts only | 10, 40, 8 | 58 | 19 | 1 | 5 | 0 | **1: denied** |
| cf3833a | 6 | 7, 7, 2 | 26,839 | 1,368 | 44 | 134 | 59 | **1: denied and lost** (b) |
| 62d02ff | 9 | 10, 1,000, 200 | 31,892 | 1,654 | 44 | 147 | 64 | **1: denied and lost** (b) |
| 62d02ff | 11 | 12, 100, 18 | 16,459 | 879 | 44 | 157 | 64 | **1: denied** (b) |
| 62d02ff | 12 | 10, 40, 8 | 17,104 | 889 | 45 | 150 | 64 | **1: denied** |
| 62d02ff | 14 | 7, 7, 2 | 19,850 | 1,030 | 44 | 133 | 57 | **1: denied and lost** |

The first four rows are from before the act that shows finding 1, and before revivals, expiry and the long sleep of a gateway.
In each later row that act's one blob is the only one denied.

Two alarms were the checker's own mistakes, since mended. (a) It finished an upload whose part had been refused, and didn't expect
the 409. (b) It left one act's download in place for the next; in every such alarm the file was exactly that earlier blob.
Three more runs broke off on errors in the checker, and one was stopped to mend it.

## What it found

### 1. A restored ledger can go unnoticed, and then a certified blob is erased

    scripts/check-promises target/release/shardtide 8 --only the_ledger_loses_a_moment

Or by hand, on a new local cluster: `VACUUM INTO` a backup, `put` a file, `kill -9` the coordinator at once, put the backup in
place, and `local start` the coordinator. The nodes and the gateway never stop.

Nothing notices. The blob answers 404, and uploads are accepted. Two or three seconds later **the nodes delete its slivers**: their
folders went from 3,196 KB to about 840 KB, three times of three, and `ledger rebuild` then recovered 0 blobs. In the runs marked only
"denied", the rebuild brought it back, presumably by coming first. With the kill 1 s or 3 s after the upload the restore was
noticed, in one try each, so the window seems to be about a second.

`guarantees.md` and `ledger.md` excuse only a backup that lacks the last seconds before *every* process stopped. Here the gateway
that was given the certificate is still running. A dump is rarely so fresh, but a point-in-time recovery or a lagging standby is.
The steps in `ledger.md` rebuild before any coordinator starts, and so avoid it. But neither document says that starting one first
can destroy data that a rebuild would have saved.

### 2. A node with flipped bits doesn't always heal by itself

`guarantees.md` says that it does. With 20 bits flipped in each of `identity-0` and `identity-1` it refuses to start, and asks to be
emptied. With 6 in each it starts. Refusing is reasonable, but the documents should say so.

### 3. Smaller things

- `ledger rebuild --dir` can return before the gateways listen. Once, the next request had its connection refused.
- A new token with a revoked token's name inherits its holds. No document says so.

## The second check

Made after the last fixes, from the requirements, the documents and the checker, and again without reading the source or the drill.
**All 15 checks held on 5064d92 in six new seeds:** 193,577 requests, 315 changes, and 923 kills and freezes.

Holding the checker against the promises showed two gaps, and each got an act in which nothing may be refused or slow:

- Most handoffs were so short that the bound was mostly its constant. `a_long_handoff_loses_its_leavers` lowers the repair rate until
  T is about 8 s, and kills and wipes both leavers seconds into the change.
- Nothing was ever cut off. `nodes_go_deaf` drops every packet to two nodes' ports during a change, while their own connections work.
  Its first form went by port alone, which a local cluster's processes share, and so cut off everybody: a mistake of the checker's.

With more acts, a seed no longer plays what it did in the first table.

| commit | seed | nodes, n, f | requests | blobs | changes | kills, freezes | disks harmed | excused 404s | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8c6a096 | 100 | 10, 40, 8 | 24,235 | 1,255 | 53 | 154 | 74 | 17 | kept |
| 8c6a096 | 101 | 10, 1,000, 200 | 41,727 | 2,126 | 52 | 155 | 76 | 17 | kept |
| 8c6a096 | 102 | 7, 7, 2 | 37,724 | 2,001 | 52 | 141 | 69 | 17 | kept |
| 8c6a096 | 103 | 12, 100, 18 | 23,101 | 1,208 | 53 | 163 | 78 | 17 | kept |
| 5064d92 | 204 | 10, 40, 8 | 24,064 | 1,243 | 52 | 154 | 74 | 17 | kept |
| 5064d92 | 205 | 10, 1,000, 200 | 34,514 | 1,799 | 53 | 157 | 74 | 17 | kept |
| 5064d92 | 206 | 7, 7, 2 | 44,492 | 2,285 | 53 | 147 | 75 | 17 | kept |
| 5064d92 | 207 | 12, 100, 18 | 25,123 | 1,287 | 52 | 165 | 76 | 0 | kept |
| 5064d92 | 208 | 10, 40, 8 | 22,604 | 1,165 | 52 | 153 | 72 | 17 | kept |
| 5064d92 | 210 | 7, 7, 2 | 42,780 | 2,230 | 53 | 147 | 75 | 17 | kept |

No full run was repeated or left out. The last six ran side by side, at a load of up to 211 on 32 cores. In them the longest request that
may not stall took 4.4 s, and no change used more than 49% of its bound. `--doctor` caught all 18 forgeries, on seed 103.

### What is left of the first finding

**As it was reported, with the gateway still running, it no longer reproduces.** In all ten runs, and by hand, the blob is never denied:
it answers 503 until the rebuild, and then comes back whole.

**If the gateway that certified the blob has gone too, the blob still answers 404 until the rebuild.** By hand, the same happens while that
gateway is only frozen. The fix widened the exception in `guarantees.md` to say so: from "everything stopped" to those gateways.
Nothing was seen to be erased any more. By hand the nodes' folders kept their size for 16 s, and every rebuild found the blob.

`the_ledger_loses_a_moment` used to let the seed decide whether the gateways stop, and so still failed on seeds 8, 22 and 25, for what the
documents now exclude. Now every run plays both. With the gateways running it is as strict as before. In `the_gateways_forget_it_too` a 404
before the rebuild is counted as excused, and the blob must still come back. **That is the one place where the checker was loosened.**

### Still not covered

The list [above](#the-promises) stands, but for this one kind of partition. The fleets have 7 to 12 nodes and most blobs are under 400 KB, so
this says nothing about recovery storms or the volume of a migration. Nor is the bound judged while coordinators fail.

## Three more rounds

Again from the requirements, the documents and the program's help alone. The checker now has 32 acts and 21 checks, and runs on SQLite,
PostgreSQL or three servers under Patroni. The 404 that the second check excused is excused no longer.

**On the last build, 037cc5c, four whole runs kept every promise:** 364,834 requests, 284 changes, 1,068 kills and freezes, and 247 disks
harmed. A fifth broke off near its end, on a mistake of the checker's, and one minute of a short run is [unexplained](#round-3-037cc5c).

### The promises, listed afresh

[The first table](#the-promises) stands. The documents now promise these too:

| promise | check |
| --- | --- |
| Any range comes back exactly, during a change, and with 2f shards dead, frozen or rotten. | `ranges_are_readable`, `right_bytes` |
| A restored ledger that lacks a certificate, name or hold is noticed, denies and deletes nothing, and takes no upload or edit. That holds if everything stops at once, returns slowly, and f shards never do. | `a_restored_ledger_refuses`, `never_denied`, `saved_only_with_a_quorum`, `names_are_linearizable`, `only_unkept_blobs_go` |
| A rebuild recovers every certified blob, and a retired node stays retired. | `still_readable`, `retirements_outlast_a_rebuild` |
| A crash or failover of the ledger loses nothing, and what a gateway has looked up stays readable meanwhile. | `never_denied`, `still_readable` |
| An upload, a deletion or an order takes effect once, however late a copy of its call arrives. | `orders_take_effect_once`, `only_unkept_blobs_go`, `names_are_linearizable` |
| A listing in pages skips and repeats no name, through batch deletions, a change and a coordinator's death. | `names_are_linearizable` |
| Silent uploads keep nobody out, and end well after a change. | `silence_keeps_nobody_out` |
| A rolling restart fails no request. | `changes_refuse_nothing` |
| A revoked token and its S3 key stop working at every gateway within seconds. | `revoked_tokens_fail` |
| Empty disks heal over a narrow, lossy network. | `the_run_ends` |

These were tried once by hand on 037cc5c, with boto3 and no faults, and held. A wrong checksum of any of the six kinds makes no name. A reader's
key can't put, copy or delete. A bucket with objects can't be deleted, nor an aborted upload completed. A signed URL ends with its time or its token.
A deleted object's blob can be read and restored within the grace period, and answers 410 once nothing has kept it for that long.

**Promised, and not checked here:** power cuts; full, slow and hung disks; clocks; partitions other than deaf or mute processes, such as a primary cut off
from its standbys; refusals under overload, the limit on memory and the 408; scheduled and early changes; the end of a maintenance; forgetting
a retired node; repair traffic and its rate; that a resumed transfer sends *only* the rest; a rebuild without a backup; new join secrets; unknown
versions; TLS, outsiders, secrets and most roles; S3's metadata, conditional reads, delimiters, part copies and signed chunks. The fleets have
7 to 12 nodes, so nothing here speaks of recovery storms or the volume of a migration, and the bound isn't judged while coordinators fail.

### Round 1: 5b0ce09

The machine was very busy, at a load of up to 477 on 32 cores.

| seed | ledger | nodes, n, f | requests | changes | kills, freezes | disks harmed | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 304 | SQLite | 10, 40, 8 | 66,553 | 66 | 318 | 91 | **two checks failed**, on a mistake in an act |
| 305 | PostgreSQL | 10, 1,000, 200 | 90,108 | 66 | 270 | 87 | kept |
| 306 | PostgreSQL | 7, 7, 2 | 107,205 | 67 | 304 | 87 | kept |
| 307 | SQLite | 12, 100, 18 | 49,767 | 66 | 246 | 91 | kept |
| 320, two acts | SQLite | 10, 40, 8 | 794 | 4 | 7 | 6 | **a retirement forgotten** |

Short runs of the new acts kept every promise on seeds 301 to 303, 308, 310 and 312, and under Patroni on 315 and 316.

**Found: `ledger rebuild` forgot that a wiped node was retired,** and it came back as `joining`. Fixed in 805642a.

    scripts/check-promises target/release/shardtide 320 --only disks_rot --only the_gateways_forget_it_too

Three alarms were mistakes in how new acts were set up. On seed 300 one blob served as both a hold and a name. On 304 the source of a copy was never
written, so the backup lacked nothing. On 314 Patroni had no synchronous standby yet. Each act was changed, and reviewed independently as no less strict.

### Round 2: 805642a

Seed 320 now kept every promise (982 requests), and so did 412, with the new acts for revocations and listings (3,525). Seed 411 broke off on an
error in one of those.

**Found: a rolling restart of the coordinators gave 503s for about 0.35 s,** to 11 of 3,761 requests on seed 410 and 12 of 2,892 on 413. A new
coordinator refused calls until it had heard from the nodes. Since 037cc5c it holds them.

    scripts/check-promises target/release/shardtide 410 --only everything_restarts_in_turn

Five whole runs, seeds 400 to 404, were cut short after nine minutes and have no verdict. There was a new build, and **the checker could kill strangers**:
it signalled the pids of processes that were already dead, which a busy machine reuses within seconds. Run 401 killed a node's pid 6.5 s after that
node had died, and 0.1 s later an unrelated drill found one of its own nodes dead. Now a signal goes through a pidfd, to a process that is seen to be
the run's own. In round 3 each run had its own pid namespace as well.

### Round 3: 037cc5c

The first seven ran side by side, at a load of up to 74.

| seed | ledger | nodes, n, f | requests | changes | kills, freezes | disks harmed | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 410, rolling restart | SQLite | 7, 7, 2 | 3,765 | 1 | 12 | 0 | kept, with no 503 |
| 413, rolling restart | PostgreSQL | 10, 1,000, 200 | 2,915 | 1 | 15 | 0 | kept, with no 503 |
| 400 | SQLite | 10, 40, 8 | 53,500 | 70 | 213 | 49 | **`the_run_ends` failed** (a); the other 20 kept |
| 401 | PostgreSQL | 10, 1,000, 200 | 111,598 | 71 | 266 | 61 | kept |
| 402 | SQLite | 7, 7, 2 | 118,227 | 71 | 247 | 58 | kept |
| 403 | PostgreSQL | 12, 100, 18 | 58,202 | 71 | 283 | 64 | kept |
| 404 | Patroni | 10, 40, 8 | 76,807 | 71 | 272 | 64 | kept |
| 400, the last five acts | SQLite | 10, 40, 8 | 18,730 | 0 | 72 | 10 | kept, but one act showed little (b) |
| 400, the first two of those | SQLite | 10, 40, 8 | 2,698 | 0 | 32 | 0 | kept |

In the whole runs the longest request that may not stall took 2.6 s, and no change used more than 47% of its bound. `--doctor` caught all 26
forgeries, at least one for each check, on seed 403.

(a) With four acts to go, `ledger rebuild --dir` started all three gateways on new ports, and the checker went on asking the old ones. Ports are claimed
for the whole machine, and other clusters were starting. `cluster.json` was right, as promised, and the checker now reads it again after a rebuild.
Taking a gateway's port by hand has the same effect. The command doesn't say that the endpoint has moved, and nor does `local start`; they should.
The whole of seed 400 was not run again.

(b) In `the_ledger_loses_a_hold`, every connection to the gateways was refused from their `local start` until the rebuild a minute later, and no check
minded. The blob came back whole. **The cause is not known,** since a run that passes keeps no logs. Moved ports would look like this, but so would
three gateways that died as they started. It happened in none of the whole runs, nor in the last row, nor in 37 such restores by hand.
The restores' acts now fail if a gateway is away before the rebuild.

**`changes_refuse_nothing` is stricter.** It excused any failure of an S3 read, or of a read of a raced blob, and so missed 9 of the 23 refusals in round 2.
Now such a read must overlap an edit of the same name or blob, and a 503 must give that as its reason. Judged again, the records of round 2 show all 23, and no
whole run of round 1 gains a failure. Round 3's runs had begun by then, so they were judged again too. Of 13,360 such reads in 401 to 404, four are still
excused: each got a 503 because its blob "was certified only this moment".

## The last round

This time the source was read too, for the scrub and three changed tests. **It found five faults. Four were mended then, and one since. No run went
through every act:** on this machine one would have taken 40 minutes or more. The host withheld about 35% of the processors, and the load reached 557.
No run on these commits gave a wrong byte or denied a blob, and none refused or stalled a request, or missed a change's bound, within f.

| new promise | act | check |
| --- | --- | --- |
| Replacing every node refuses nothing, though f of the leavers' shards fail. | `the_whole_fleet_is_replaced` | `changes_refuse_nothing` |
| A backup from before such a switch is noticed, though only old nodes return. | `the_ledger_loses_a_switch` | `never_denied`, `a_restored_ledger_refuses` |
| An unvouched ledger is advanced only with `--trust-ledger`, and then uploads work. | `the_ledger_has_to_be_trusted`, the restores | `an_unvouched_ledger_is_not_advanced` |
| A local gateway keeps its port. | `a_port_is_taken`, the restores | `gateways_keep_their_ports` |
| Copies and rebuilds keep to the rate, by the nodes' own counters, but for 2 s of reading and a few batches. | `repair_is_metered` | `repair_keeps_to_its_rate` |
| Deleted, truncated and zeroed logs and indexes heal, and a clean `fsck` is true. | `files_are_wrecked`, `fsck_is_taken_at_its_word` | `still_readable` |

Each of the three new checks caught its forgery. A small fleet can't show a helper saving up the whole 2 s, nor what the rebuilds' order gains.

| commit | seed | ledger | acts | requests | result |
| --- | --- | --- | --- | --- | --- |
| 10ea54e | 500 | SQLite | all under load | 80,529 | kept; stopped before the last acts, at 7 GB of disk |
| 10ea54e | 510 | SQLite | six new ones | 9,014 | kept |
| 10ea54e | 512 | SQLite | two | 1,674 | **1: 16 blobs unreadable with 2f down** (steal 32%) |
| 3264aae | 512 | SQLite | the same, now with index files | 1,463 | kept |
| 3264aae | 520 | SQLite | the lost switch | 1,372 | kept |
| 3264aae | 501 | PostgreSQL | 32 under load | 85,535 | **3: `fsck` took over 120 s** (42%) |
| 3264aae | 502 | Patroni | most under load | 79,338 | **5: ahead of the rate; 4: broke off** (38%) |
| 61dacaf less 903190f | 503 | SQLite | five under load, and most of the last | 13,846 | **4: ports moved, and broke off** (34%) |
| 61dacaf less 903190f | 501 | PostgreSQL | 33 under load | 95,710 | kept; stopped for want of time |
| 1661e5a | 503 | SQLite | rot, and the last five | 9,278 | kept |
| 1661e5a | 502 | Patroni | seven | 7,820 | kept |

As a control, 9dc44d5 played the lost switch three times. It advanced on the restored ledger (187 requests). With no advance asked for it passed (1,130),
because the act uploaded before the gateways had heard of the switch. With that mended it denied the blob 138 times, and moved a port (310).

1. **A log that was deleted under a running node went unnoticed.** The node read and appended through its descriptor, `fsck` was clean, and a restart
   lost it all. An index did the same. Mended in 3264aae.
2. **The scrub forgot rot only when its pass ended,** so a node that restarts more often than that never healed it. Found by reading; mended in 61dacaf.
3. **A node that lost 800,000 slivers forgot them 64 to a commit,** and wrote 142 MB of log. Mended in 61dacaf. The act then took 63 s where it had broken
   off at 162, but the damage that it drew was not the same: a zeroed log and deleted indexes, for two deleted logs.
4. **A drill took other clusters' claims on ports,** since it shares `/tmp` and can't see their folders in `/dev/shm`. Mended in 1661e5a.
5. **Two rebuilders got 41 and 49 MB ahead of a rate of 42 MB/s,** over some seconds. The check allows 16 MiB for "a few batches". A batch is paid
   for when it is asked for, and 64 MiB may be under way, so a node that has fallen behind catches up. Counted from the start, both stayed about 130 MB
   behind. It held in the four other metered changes. [Mended since](storm-control.md#getting-ahead-of-the-rate), with the check's limit unchanged.

### Three changed tests

**`nothing_is_denied_while_every_mark_replica_may_be_among_the_dead` was wrong, and is as strict as before.** With a pause of 4 s after the second or fourth node
joins, the old test fails with `Ok(None)` on both databases: its five nodes then hold six or eight shards, which is enough to be believed. The new one
passes, and fails if the rule is eased by one shard. Reading the census and the ledger's clock showed no other way to that answer.

**`a_small_call_cannot_make_a_node_do_unbounded_work` is stricter.** It fails without any one of the three guards that it tries for symbols. By reading,
one gap is left, open only to holders of the secret: lists of absent slivers are bounded for each call of a `Many`, but not for all 2,048 together.

**`a_scrub_finds_whatever_a_read_would` was corrected rightly,** since that damage came after the pass. But it passed a scrub that forgets sound slivers,
or that reads through the cache. Other tests now fail for each. A pass can't loop: every step moves on by a block, or takes from a finite set.

## A run through every act

The checker now has 48 acts and 26 checks. **On a24c6c5 one run, on SQLite, went through them all.** The runs on PostgreSQL and Patroni
didn't, and the acts that they lack were played apart. No run gave a wrong byte, denied or lost a blob, or refused or stalled a request within f.

| new promise | act | on the build from before the fixes |
| --- | --- | --- |
| A wiped node counts against f until it has healed, and maintenance is refused. | `wiped_nodes_count` | fails |
| A master lost beyond f comes back if it is uploaded again, by HTTP, `put` or S3. | three that begin `lost_` | the one that was tried fails |
| Twins cut no download, and their certificates verify. | `twins_meet_a_change` | passes |
| An object's copy onto itself undoes no put. | `objects_are_copied_onto_themselves` | fails |
| A successor that returns first to a restored ledger deletes nothing. | `successors_return_first` | fails |
| What a node acknowledges after its files were deleted survives its restart. | `uploads_follow_a_deletion` | fails |
| A NUL in a name harms nobody. | `names_hold_nuls` | fails |

| seed | ledger | nodes, n, f | acts | requests | result |
| --- | --- | --- | --- | --- | --- |
| 600 | SQLite | 10, 40, 8 | all | 128,435 | **1**; the other 25 checks kept |
| 601 | PostgreSQL | 10, 1,000, 200 | the 44 in random order | 143,540 | **1**; stopped at 29 GB of memory, before everything was read back |
| 609 | PostgreSQL | 10, 1,000, 200 | the three errands | 7,469 | kept |
| 605 | PostgreSQL | 10, 1,000, 200 | the last 20 | 24,584 | kept |
| 602 | Patroni | 7, 7, 2 | all but 14 of the last 20 | 218,258 | **1 and 2** |
| 607 | Patroni | 12, 100, 18 | the last 20 | 15,468 | kept |

The load reached 80. On seed 600 the longest request that may not stall took 3.8 s, no change used more than 56% of its bound, and
`--doctor` caught all 34 forgeries.

1. **A node that returned empty within dead-after counted as sound for under a second,** and `maintenance` was granted beyond f.
   Mended in 411e091. The act alone failed on seeds 591 and 593, and passes on both at 1a81059.
2. **`fsck` wasn't clean 90 s after two nodes lost every file,** and the run broke off. The wait is probably too short, since each had at least 1.7 GB
   to rebuild at 20 MB/s. They weren't seen to finish; see below.

At first `wiped_nodes_count` took a node's bytes from `status`, which is a heartbeat behind, and raised a false alarm. It now asks the node
and no longer waits for `status` to show the empty disk, which is how it found the first fault.

Two changed tests were too weak. `least_stored` asked for 1 MB where swept folders take 1.5, and
`nothing_is_written_to_a_file_that_has_been_deleted` had stopped comparing the index with the reads. Both are mended.

## On 1a81059

The same program was run again on 1a81059, which lacks only the fix in c91b5e0, each run on a VM of 8 cores. **Two runs went through every act and kept all 26 checks.**
No run gave a wrong byte, denied or lost a blob, or refused or stalled a request within f.

| seed | ledger | nodes, n, f | acts | requests | result |
| --- | --- | --- | --- | --- | --- |
| 611 | PostgreSQL | 12, 100, 18 | all | 108,598 | kept |
| 612 | Patroni | 10, 40, 8 | all | 111,434 | kept |
| 610 | SQLite | 7, 7, 2 | most under load | 164,483 | **broke off:** a change took over 90 s, of a bound of 261 |
| 610, with the new wait | SQLite | 7, 7, 2 | all, up to the restores | 236,794 | **broke off:** the VM's 27 GB were full, and seven nodes ended |
| 610, on a new cluster | SQLite | 7, 7, 2 | the last eleven | 9,249 | kept |
| 602, with the new wait | Patroni | 7, 7, 2 | unknown | | the VM was lost with the record, probably for want of memory |

**The fixed wait of 90 s was wrong.** On seven shards the archive grows until the repair rate itself takes 88 s over one node. The wait is now 1.5 times that,
or 90 s if that is more; the checks of the promised bound are unchanged. A reviewer found our first version too lax, since it went by `stored_bytes`, which
[stays too high](../docs/guarantees.md#keeping-and-reading) after a lost index, and asked for the present one. With it, the act that broke off in run 602 took 110 s.

The seven nodes had just joined, and ended when they were restarted with the disk full or nearly so. We deleted their logs before reading them, so
that cause was a guess. It has [since been reproduced](sick-disks.md#a-full-disk), and mended. The act passed on the new cluster, and in every other run that reached it.

## The final build

**On c6068ed three runs went through every act, and broke no promise:** 367,073 requests, 307 changes, and 1,531 kills and freezes. As they ran, two of them
failed one check, which [asked for more than is promised](#a-copy-takes-two-steps). It was replaced and their records were judged again; they were not run again.

A check of 5b74d34 found that **a leaver which returned empty in mid-handoff wasn't counted in the margin.** `leavers_return_empty` failed there on seeds
696, 680 and 692, and passed on all three once 5d6a45a had [mended it](healing.md#the-margin-during-a-handoff). Whole runs of 700, 703 and 704 on 5d6a45a
were cut short, and have no verdict. Seed 701 failed there once, and [we don't know why](#a-failure-whose-record-was-lost).

The runs below were then made from the documents, without reading the source, each on a VM of 8 cores. There are 31 checks. c6068ed is the final build, and differs
from 9337157 only by [a fix that fuzzing led to](fuzzing.md). "Apart" are the twelve acts that get a cluster of their own, with `wiped_nodes_count`.

| commit | seed | ledger | nodes, n, f | acts | requests | changes | kills, freezes | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c6068ed | 720 | SQLite | 10, 40, 8 | all | 121,223 | 103 | 490 | **3**; the other 30 kept |
| c6068ed | 723 | PostgreSQL | 12, 100, 18 | all | 129,098 | 102 | 550 | kept |
| c6068ed | 724 | Patroni | 10, 40, 8 | all | 116,752 | 102 | 491 | **3**; the other 30 kept |
| c6068ed | 701 | PostgreSQL | 10, 1,000, 200 | apart, and three on lost files | 8,360 | 16 | 107 | kept |
| c6068ed | 701 | SQLite | 10, 1,000, 200 | the 11 that may refuse nothing | 46,593 | 46 | 65 | kept |
| c6068ed | 701 | PostgreSQL | 10, 1,000, 200 | the other 17 under load | 46,403 | 40 | 150 | kept |
| c6068ed | 701 | PostgreSQL | 10, 1,000, 200 | the last 20 | 23,855 | 8 | 260 | kept |
| c6068ed | 696, 680, 692 | SQLite | 10, 40, 8 | `leavers_return_empty` | 207 | 3 | 12 | all kept |
| c6068ed | 710 to 713 | SQLite | each of the four | `the_fleet_doubles` | 358 | 4 | 8 | all kept |
| c6068ed | 700, 703, 700 | each of the three | 10, 40, 8 and 12, 100, 18 | copies race deletions, by hand | 65,047 | 12 | 73 | **3**, as was meant; the other 30 kept |
| c6068ed | 700, 703, 700 | each of the three | the same | and overwrites too, by the new check | 65,208 | 12 | 73 | all kept |
| 9337157 | 700 | SQLite | 10, 40, 8 | all | 134,668 | 103 | 494 | kept |
| 9337157 | 703 | PostgreSQL | 12, 100, 18 | all | 121,211 | 103 | 560 | kept |
| 9337157 | 704 | Patroni | 10, 40, 8 | all | 127,295 | 103 | 502 | **3**; the other 30 kept |
| 9337157 | 701 | SQLite | 10, 1,000, 200 | apart, and three on lost files | 8,441 | 16 | 107 | kept |
| 9337157 | 701 | PostgreSQL | 10, 1,000, 200 | apart | 7,051 | 10 | 55 | kept |
| 9337157 | 701 | Patroni | 10, 1,000, 200 | apart | 7,158 | 10 | 55 | kept |
| 9337157 | 701 | SQLite | 10, 1,000, 200 | the 11 that may refuse nothing | 44,969 | 46 | 65 | kept |
| 9337157 | 701 | PostgreSQL | 10, 1,000, 200 | the other 17 under load | 46,151 | 40 | 150 | kept |
| 9337157 | 701 | PostgreSQL | 10, 1,000, 200 | six under load, and seven of the last 20 | 16,559 | 28 | 189 | kept so far; stopped for the final build |
| 9337157 | 696, 680, 692 | SQLite | 10, 40, 8 | `leavers_return_empty` | 204 | 3 | 12 | all kept |
| 9337157 | 710 to 713 | SQLite | each of the four | `the_fleet_doubles` | 369 | 4 | 8 | all kept |
| 5d6a45a | 701 | PostgreSQL | 10, 1,000, 200 | apart | 6,989 | 10 | 57 | **1** |
| 5d6a45a | 713 | SQLite | 10, 1,000, 200 | `the_fleet_doubles` | 87 | 1 | 4 | **1** |
| 5d6a45a | 701 | SQLite | 10, 1,000, 200 | apart, less `the_fleet_doubles` | 6,731 | 9 | 53 | kept |
| 5d6a45a | 701 | SQLite | 10, 1,000, 200 | the same, by the checker of that commit | 5,423 | 9 | 53 | **2** |

`--doctor` caught all 45 forgeries on 700, 703, 704, 723 and 724, and 44 on 720. The one that it missed there was no fault: it had a listing show the first of
two writes that had overlapped. The same forgery was caught in each of the next nine listings.

### A failure whose record was lost

**Seed 701 failed once on 5d6a45a, and its record and its list of acts are lost.** We built that commit again, and found two ways in which the seed fails there.

1. **`nodes_can_fail` was too high while the fleet doubled.** It said four, and the death of four old nodes took the margin to −200. Mended in 9337157.
2. **The checker waited in vain for a 409** in `parts_go_with_the_dead`. Since dbc0545 parts that are with dead keepers get 503, as the guarantees say. The act was
   changed in 0499cd3.

Neither happens now. The next alarm can strike any seed under load, so it is a third candidate. **We can't show that the lost failure was one of the three.**

### A copy takes two steps

3. **`only_unkept_blobs_go` took an S3 copy for one step, and it is two.** On seed 704 a client deleted a copy's source and then its target, both while the copy
   ran, and the target was there afterwards. The copy had found its source before the first deletion, and wrote its name after the second. Seeds 720 and 724
   each show the same, once.

Each name alone keeps its order, and no document promises more, so we changed the check. The danger would be a blob that is deleted between the steps. So 14,466 copies were
raced against deletions with no grace, while the whole fleet was replaced. 1,336 showed the two steps. Every copy that succeeded and wasn't then deleted came back whole, and the
227 whose blob went in between got 503 and made no name.

Another 6,014 raced an overwrite of their source. Each gave the old object or the new, with its own ETag and metadata, but for 13 that got 503 and made no name.
Neither race is an act yet. [`s3.md`](../docs/s3.md) now tells of the two steps.

In the new check the blob must be alive at the second step, and a copy with a clear answer takes both within its request. One that got 503 may write its name later,
as the guarantees allow. A second reader accepted the change, and tightened it: such a copy must have found its source before that answer.
Judged again, 704, 720, 723 and 724 keep all 31 checks. The records of 700 and 703 were gone by then; they had passed both the old check and the first form of the new.

**The new check is looser by the two steps, and we found no other way in which it is.** Of 5,849 random forgeries that the old one caught, it lets two by, both after a copy that got 503.
Its first form let by seven of 4,402, likewise.

### Four changed tests

- **3845983 is right, and as strict.** It restores again only after a deadlock, only under running coordinators, and at most five times. Seed 724 met one, and went on.
- **0499cd3 is right.** It asks for 503 thirty times over where it took a 409, and the other two acts still ask for the 409. It lets `put` give up once, with 75 and only while the
  keepers are dead; after an abort `put` must succeed. So no act shows any more that `put` gets past dead keepers by itself, and no document says that it does.
- **d44c227 is right, and only adds.** It fails on 5d6a45a. It would pass a `nodes_can_fail` that is too low but not 0, and it doesn't judge refusals; there were none.
- **186f4a2 is right, and stricter.** A process counts as gone no sooner than before. A command line of over 4,096 bytes could pass for a stranger's, but none is near that.

### Promised, and not checked here

The drill has clocks, slow disks and more partitions. For the rest there are only the tests that were written beside the code.

- **Failures:** power cuts; hung syncs, and disks that refuse reads; old copies staying while a successor's reads hang; a successor that returns empty being counted; a primary cut off from its standbys.
- **Changes:** scheduled and early ones; refused orders; the end of a maintenance; forgetting a retired node; the 10% and the 1.25 of repair traffic; the bound while coordinators fail.
- **Overload:** refusals, the limit on memory, 10,000 connections, and the 408.
- **The ledger:** a clone swapped in; the 2 s of a frozen coordinator; a rebuild without a backup; unknown versions.
- **Deleting:** that an abandoned upload's space comes back; a grace of over a second; an admin's dropping of others' holds.
- **S3:** checksums, signed URLs and chunks, metadata, ranges and conditional reads, delimiters, part copies, and the deletion of buckets. A copy that races an overwrite was tried only by hand.
- **Access:** TLS, outsiders, secrets in logs, new join secrets, most roles, and garbage on a socket.
- **Scale:** these fleets start with 7 to 12 nodes, so they say nothing of recovery storms or the volume of a migration. Nor is it checked that a resumed transfer sends *only* the rest.

## With extents, the grid and the new store

A checker that was written from the documents ran on a8baa5e, once with the grid on hard disks and small stripes, and once with Red Stuff on flash.
Its 50 promises held, over 116,553 requests, 1,341 faults and 327 changes. Small fixes to the derived rate, a decoder's roster and
refused heartbeats came after it. It didn't cover PostgreSQL, power cuts, real disks, S3's multipart uploads, or more than about 50 nodes.

On earlier commits it had found three faults, and at first each was answered by changing a document. A review objected.

- The derived rate left out the fixed part of the bound. That is fixed, and the original check passes.
- After a lost index `stored_bytes` counted slivers twice. That is fixed.
- On a hard disk, deleted bytes stay in the log until uploads displace them. **That promise was narrowed, and not met.** The check now
  leaves the log out, and doesn't test its stated limit.
