# An independent check of the promises

The tests and the drill were written beside the code, so they may share its blind spots. `scripts/check-promises` was written
from the project's requirements, the README, `docs/` and the program's own help and OpenAPI description, without reading the source or the drill.

**It found one broken promise, which loses a certified blob** ([below](#1-a-restored-ledger-can-go-unnoticed-and-then-a-certified-blob-is-erased)).
Everything else that it checks held in eight full runs: 141,364 requests, 302 changes, and 1,017 kills and freezes.
After the fix, [a second check](#the-second-check) found no broken promise, and says what is left of that one.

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
or harm the ledger. [`acts.py`](../scripts/promises/acts.py) reads as their list. The verdict is made from the record alone.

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
