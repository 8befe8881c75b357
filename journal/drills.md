# Drills: every run, and what it found

What a drill does and checks is in `docs/drills.md`. Runs 1 to 10 were of an optimised development build, and the rest of a release build,
on a 32-core machine that other work kept at a load average of 50 to 460, with one shared disk.

| run | code | seeds | changes | faults | failed |
| --- | --- | --- | --- | --- | --- |
| 1 | the first | 1, without faults | 3 | 0 | none |
| 2 | the same | 1..6 | 20 | 140 | 6 (A) |
| 3 | with A mended | 1..30 | 115 | 810 | 5 (B); 22, 30 (C) |
| 4 | 709d07f | 31..90 | 227 | 1,644 | 66 (D) |
| 5 | with the fix for C that was dropped | 5, 22, 30, 34 | 17 | 109 | none |
| 6 | d378e04 | 22, 30, 34, 66 | 17 | 110 | none |
| 7 | d378e04 | 1..100 | 384 | 2,752 | 61 (F); 93 (E) |
| 8 | d378e04, PostgreSQL | 101..108 | 33 | 221 | 105 (E) |
| 9 | with E and F mended | 1..100 | 384 | 2,752 | 19: 6 (G, H); 8 (G, I); the rest (I) |
| 10 | the same, PostgreSQL | 101..112 | 49 | 330 | 107, 108 (I) |
| 11 | 6414796, with G and H mended | 1..100 | 384 | 2,752 | **none** |
| 12 | 5064d92 | 201..300 | 369 | 2,729 | 210 (J) |
| 13 | 5b0ce09 | 301..312 | 44 | 331 | none |
| 14 | 805642a | 401..500 | 372 | 2,750 | 440 (K) |
| 15 | 037cc5c | 401..500 | 372 | 2,750 | **none** |
| 16 | 037cc5c, PostgreSQL | 101..112 | 0 | 0 | all, before they began: we had put the database's socket in `/dev/shm`, which a drill covers with its own |
| 17 | the same | 101..112 | 50 | 329 | **none** |
| 18 | 10ea54e | 601..640 | 149 | 1,102 | 602 (L) |
| 19 | the same, PostgreSQL | 641..646 | 26 | 164 | **none** |
| 20 | 903190f, with L mended | 602, 647..658 | 48 | 358 | **none** |
| 21 | 61dacaf | 659..670 | 40 | 328 | **none** |
| 22 | 1661e5a | 671..682 | 44 | 330 | **none** |

No run found a wrong byte, a false 404, a lost blob or a bad certificate. Runs 11 and 15 are hundreds that passed on one
commit; their longest stalls were 6.2 and 3.2 s. Run 7 took 444 s, nine at a time, and 12 s of CPU a drill.
Runs 18 to 22 kept their clusters in `/dev/shm`, while the host withheld a sixth to a half of the processors' time. Their longest stall was 3.7 s.

## In the system

**C. A leaver with a slow disk couldn't be retired (mended).** It answered surveys from memory, so its
successors copied from it at its disk's pace, and a minute after the change it was still needed. One fix
had nodes flag a lag in their surveys, and healers pass over them while the rest sufficed. The watchdog
of cd9d1db, which refuses reads that take over 5 s, is smaller and passes the same seeds, so it stayed.

**F. Coordinators whose clocks disagreed ran an embedded ledger's clock fast (mended).** It gained up to
a second a transaction by the wall clock, which under SQLite was each coordinator's in turn. Nodes
flickered dead several times a second, a live gateway's session expired, and an upload took 15.8 s. It
now goes by the machine's uptime: `coordinators_whose_clocks_disagree_do_not_hurry_the_ledger`.

**G. A plan believes a moment's silence.** When one coordinator is frozen or starved, the nodes
that report to it are called dead for a second or so. A switch at that moment gives them nothing: in seed 6
about half of 20 nodes lost their shards, and the rest went from 50 to 77, so that one node could fail
where two could before. A drill notes this as "faults may exceed f"; seed 8 had that note, and overran its bound.
A node's heartbeat now leaves a slow coordinator after two periods (cf3833a).

**H. `local start` holds the folder's lock while a node waits to join.** In seed 6 the last coordinator
was killed just as a node was started. Nothing could be started for the next 21 s, which fits that command's
20 s of patience, and the cluster was without a coordinator meanwhile. It now lets go before it waits (cf3833a).

**L. A process could abort as it exited (mended).** In seed 602 a `local start` died of SIGABRT, without a word, after its node had joined.
At exit aws-lc wipes its random generators. A thread that asks for its first random bytes after that is meant to block, but it takes
a lock that it already holds, and aborts. Our commands don't wait for their workers, nor a node for its repair threads, and a first TLS
handshake is such a request. Here a coordinator had just been cut off for a second, which is as long as the command waits for one.
The drill left no core, but with strace holding back `getrandom` and `exit_group` the command aborted 12 times in 12, and a core
showed that lock. Left alone it didn't in 4,118 tries. We first suspected aws-lc's jitter entropy, which also aborts in silence, but isn't built.
The program now leaves by `_exit`, which runs no destructors, and so covers every thread:
`a_command_that_exits_during_its_first_handshake_does_not_abort`. Only the exit status was ever wrong.

## In the machine

**I.** These broke only the promises about time. Nineteen of the 21 failures in runs 9 and 10 (all but seeds 6
and 8) had stalls in one of two windows, of about 25 s each, in separate clusters on both ledgers at once, while
the load average rose to 460. Some stalled shortly before or after too. We take the cause to be the
machine, but haven't shown it: they count as failures until the same seeds have run on a quiet one.
Run 11 had the same seeds as run 9, at a load average near 100, and none failed. Run 10's passed as run 17, at a load average of 30.

**J. Probably L.** Seven seconds in, a `local start` ended without success and without a word, though its node
had started and joined. The drill stops when a command fails. No promise had been broken until then, and the
kernel logged no crash, so a signal is the likeliest cause. The drill now prints how such a command ended.
It has not come back: not in 26,717 rounds of killing a node and starting it, four at once on one cluster, nor in 6,000
`local start`s under libfaketime, which was the suspect. (Seed 210 skews no clock in its first 10 s.) L looked just the same, but J's signal wasn't recorded.

**K. A node was killed from outside.** It vanished five seconds after it started, with nothing in its log or the kernel's.
[The independent check](independent-check.md) was running beside the drills, and its record shows a SIGKILL 0.1 s before the
drill noticed. That was for a node of its own that it had already killed 6.5 s earlier, before this one started, and pids on
that machine were being reused within seconds. We don't have the victim's pid outside its namespace, so this is inference. The
check now makes sure of a process before it signals it. It ran beside run 12 too, which may explain J, and a coordinator that
once vanished from `as_nodes_freeze_uploads_stop_past_f_and_reads_past_2f`.

## In the drill

**A.** It copied into a folder that it hadn't made.

**B.** Rot on a node that held nothing had only the identity files to hit, and spoilt every copy. The node
refused to start, and said to empty it, as it is designed to. The drill now does what it says, but only after
rot, and notes it in the verdict.

**D.** A later stage's lasting partition overtook an earlier wipe of the same node, and the drill then waited
for that node to answer until it was ended by hand. A process's faults now keep their order.

**E.** The check took "retired during a change" for an early release, when an earlier change had left the node
with old copies and they were released between the last calm sample and the switch. Such a node is now held
only to samples within one change. Run 7's and 8's other checks were unaffected.

**Four holes, found by reading the check.** It would have let through: a name that went back to a value whose write was
unanswered or still running, though that value had been seen and then replaced; a slow upload that was refused at once, again and
again; a completion's 503 without `Retry-After`, or an error in the body of its 200; and S3 taking no puts for a whole drill.
With these closed, seeds 1..6 and 9001..9018 passed (development build, busy machine).
It still excuses too much in places: a skewed clock when none was dealt, any slowness of S3's reads, any "absent" after an unanswered delete, and a panic that ends no process.
All four have [since been closed](test-kit.md#what-is-stricter).

**Towards the release.** Seeds 701..830 all passed at 1a81059, two at a time on VMs of 8 cores: 479 changes and 3,572 faults. The drills before them had passed too, with every
fault in them that [readers then found](healing.md#found-by-reading). Those needed a hung sync, a restore just after a switch, or a loss beyond f, none of which a drill deals.
Seeds 831..860 passed at c91b5e0, eight at a time on one machine: 116 changes and 820 faults.
Seeds 861..890 passed at 5d6a45a: 121 changes and 825 faults.
Seeds 891..920 passed at 9337157, three at a time on a VM of 8 cores: 113 changes and 827 faults.
Seeds 921..950 passed likewise at c6068ed, the final build: 112 changes and 826 faults.

**Open.** Seed 5 failed once in `scripts/test`, on the same code in a development build: a 26 MB upload took 10.03 s, of 10 allowed. A release build was using every core, and
requests on all three gateways took 2.5 s before any fault was dealt. In its history even a read of the empty blob took 1.6 s, and a 25 MB upload 4 s, before any fault. We haven't shown that this was the whole cause.

## Choices

- **Victims are fixed by the seed**, not picked from `status` at the time, so the budget of f is a pure function
  that a test counts again for 2,000 seeds. The price is that it assumes even shares, which G broke.
- **strace for a slow disk, tmpfs for a full one.** strace attaches to a running process and lets go again. A
  file-size limit would give EFBIG, not ENOSPC, and hit the log too.
- **Each check is shown to fail** on a planted history, and on a real cluster behind a sabotaging proxy or a
  lying command line (`crates/shardtide/tests/drills.rs`).
- `bench` held 3,000 connections in 300 MB, and used 3.5 s of CPU in 25 s at 400 uploads a minute of up to 8 MB.

## The drill in release 0.2

### What a drill does

The seed picks one of six clusters, from 7 shards on 7 nodes to 1,000 on 20, each with two
coordinators and three gateways, and as a rule every other seed uses the grid. There are three rounds. In each, some nodes join and some retire,
and faults strike while it is calm, at the switch, during healing and at the release. Some changes
are reversed half way and superseded. A node is killed and wiped once `status` shows no more need of it.

| fault | how | whom |
| --- | --- | --- |
| `kill`, `freeze`, `restart` | SIGKILL, SIGSTOP, SIGTERM | any process |
| `clock` | restarted under faketime, 3 hours to 11 years off | any process |
| `partition`, `one-way` | nftables drops packets or calls, from all peers or one role | nodes, coordinators |
| `uncallable` | nftables drops calls to it, and lets its own through | nodes |
| `split` | cut off from all nodes, or nearly all, for up to four times dead-after | every coordinator |
| `bad-link` | cut off from one node | a gateway |
| `crash-loop` | started every second, and killed once it has come up | nodes |
| `overstay` | put in maintenance for 2 s, and killed | nodes |
| `no-writes`, `no-reads` | strace fails each write and sync, or each read | nodes |
| `wipe`, `rollback` | restarted on an empty data directory, or on a copy taken while it ran | nodes |
| `rot` | up to 40 bits flip in its files while it runs | nodes |
| `slow-disk` | strace holds each read, write and sync for 20 to 800 ms | nodes |
| `full-disk` | its data directory is moved to a tmpfs, which shrinks to what it holds | nodes |
| `stale` | frozen between its acknowledgements and certifying, until its leases have closed | a gateway |

Faults stay within f, counted strictly: every member of a committee that fails at all, from that
committee's switch until the next change has finished. In two drills of five some faults last. A node
that one disables stays so, and nobody retires it: the cluster gets 15 s to notice, and must then replace it
in the next change. Other lasting faults, such as a slow disk, end after that change.

Each operation starts when it is due, however many are waiting, and is timed from then through all its
retries. Uploads are new bytes, made from the seed; some are duplicates (of an earlier upload, or sent side by side), slow, cut half way or
sent under a wrong ID. Reads favour ranges of new blobs, and some ask for blobs that don't exist.

Beside the editors, a catalog workload of ten workers runs with the grace period at zero, each through any gateway. Three race
over one S3 name at a time, with conditional puts, multipart uploads, copies, deletes, reads and listings. Five
commit, copy, read and drop the same bytes, by name or by hold, so that uploads race deletion. Two upload in parts, abort,
revive deleted blobs, download slowly, and send what must be refused.

### What is checked

The judge is [`crates/testkit`](../crates/testkit). The cluster tests and the simulator use it too.

| promise | broken by |
| --- | --- |
| `right-bytes` | a wrong byte, even before a cut; a wrong or missing length or range |
| `no-false-not-found` | 404 to a request sent after the blob's certificate was received; 410 before anybody let go of it |
| `nothing-invented` | success for a blob that was never sent whole under its own ID, or for a forbidden request |
| `saved-only-with-a-quorum` | a certificate from fewer than n − f shards; one given with more than f down |
| `restored-ledger-refuses` | a write that succeeds on a ledger which has gone back |
| `names-are-linearizable` | answers about a name that fit no one order of its requests |
| `only-unkept-blobs-go` | the same for a blob, its holds and its names: a 410 while it is kept, or within the grace period |
| `parts-are-kept`, `commands-take-effect-once` | the same for an upload's parts, and for a setting; an epoch that nobody asked for |
| `dropped-blobs-go` | a blob that doesn't come to answer 410 once nothing refers to it |
| `certificates-verify` | one that names another blob, or that `verify` refuses after the last change; `verify` accepting a forgery |
| `readable-at-end` | a certified blob that isn't read back whole; a run that broke off, or saved nothing |
| `only-retryable-errors` | any refusal that is neither deserved nor 503 with `Retry-After`; one that isn't `problem+json` |
| `nothing-refused` | even one 503 or cut answer, in a stretch in which only nodes fail and within f |
| `bounded-stalls` | an operation that takes more than `--max-stall`, 10 s by default; as long a time in which no put through S3 works |
| `change-within-bound` | `changing` for longer than `epoch plan` said (for a bench, than `status` said). If the advance would have a longer bound, the drill says so and plans again, three times at most. A slow disk excuses only the time for which repair waited for it, twice over. Its reading back counts too, unless that ended over 3 s earlier |
| `successors-ready` | a holder with no fault that has `unready_slices` at the finish or the bound; one that has them a bound after its fault |
| `retired-can-be-wiped` | `retired` while it has shards, or before its change has finished |
| `margin-is-true` | `margin_shards` or `nodes_can_fail` that ignores a node which has been disabled for 15 s |
| `healthy-nodes-stay` | a node that loses its shards, though nobody retired it and its faults came to less than half of dead-after |
| `sick-nodes-go` | a node that holds shards after a switch, though it was disabled 15 s before |
| `fsck-clean` | an unreadable blob, a missing one, or one still degraded after a minute |
| `no-process-dies` | a process that ends, and not by the drill's hand; a panic in a log |

A write that got 503 or no answer may take effect once, at any later time, or never. The drill stays within f and never restores a ledger, so
some of these are put to the test only by [scripted scenarios](../crates/shardtide/tests/cluster/judged).

The clocks of the promises about time stop only while every coordinator has a fault.
An operation's also stops while it waits on a
gateway that is down or frozen, and that of S3's puts while any gateway is frozen. No node's fault excuses a client's wait.

`bench` reports p50, p99 and MB/s for each kind of operation, in all and split by whether a change was
running, and fails on any answer that a cluster must not give. Its token must be allowed to see
`status`. To load a fleet from several machines, give each its own history and check them together.

## Limits in release 0.3

- A seed repeats the load and the faults, but not how the processes interleave. Drills stay within f and never restore a ledger; [scripted scenarios](../crates/shardtide/tests/cluster/judged) cover those cases.
