# CI that passes every time

**Problem.** Six of the eight full runs in [ci](ci.md) failed, and 8a78b3d5 took 30 to 34 minutes with the cores 35% busy. With 2,700 tests, each may fail only once in 50,000 runs if 19 runs in 20 are to pass.
The aim is 18 minutes with the build, with no retry, and no test loosened or dropped.

The machine was never quiet during this work. So plans were judged by `scripts/runner/replay.py`, which plays them on the record.

## The plan

| plan, on 8a78b3d5's record | minutes after the build |
| --- | --- |
| five lanes with barriers, and one to three cores for each cluster | 28 |
| two phases, each test charged what it uses, and half of the cores for real time | 18.1 |
| **and two thirds in the second phase, while the pressure is under 15%** | 15.6 |
| the same on a machine that stays busy, if real time then gets a quarter of the cores | 36, before anything slows down |

The record had three stale rows of `every_pair.py`, with 1,780 s of processor time where they take 190. With those mended the plan takes 14.2 minutes, or 21.9 on a machine that stays busy, where it now keeps three eighths of the cores.
The replay knows nothing of pressure, so it is a floor. It also leaves out that the simulator starts during the build.

- **Computing comes first, and the judged tests last.** The other order was proposed, but the simulator can't both start during the build and be absent from the first phase.
  The second phase lasts at least as long as the disk's lane, about eight minutes, and ordinary clusters fill it.
- **Cargo may finish a suite before its package's program.** The first runner started the simulator's tests then, and they found no simulator, or could have found an old one.
- **The simulator is told how many seeds to run at once.** It used to start 32 for each of three jobs, at `nice` 15. The kernel counts a waiting process as pressure whatever its priority, so that would have shut the gate for good.
- **Each test in real time has a session of its own.** With `sched_autogroup_enabled`, the kernel shares the processors between sessions first. All of CI was one session, so beside one other busy shell it got half of the machine, however many clusters it ran.
  The computing jobs stay in the runner's session, where `nice` applies. How much this gains by itself was not measured.
- **The gate has no state.** No cluster starts while the last 2 s had over 40%. If the last minute had too, the cause is other work, and the room shrinks by a quarter instead. So a run always goes on: either the minute's mean is high, or there are calm moments.
  Stolen time counts as pressure, since the guest's kernel doesn't see it as such. The two thresholds are guesses. At a load of 45 to 60 on 32 cores the pressure was 40 to 50%.
- **A record from a crowded machine stretches the time, and hardly the processor time.** So a test with a minute of processor time counts as a core whatever its time, and several runs are merged by their least time.
- **Each regression script is a job,** on a disk in memory. As two jobs of sixteen scripts each they had needed a lane of their own. All 71 passed so, in 334 s with 661 s of processor time.

## Tests that had failed by chance

| test | cause | now |
| --- | --- | --- |
| `a_coordinator_freezes_while_it_holds_the_lock` | It blocked the lock for a second, froze the coordinator after 0.7 s, and looked whether it had been the first in the queue | A relay holds that coordinator's statement, freezes it, and lets the statement go. The server's own reply says that the transaction is open |
| `put_goes_on_through_another_gateway` | **The product:** [same-part](bugs/same-part.md). It had been listed as a race in the test | The test is unchanged |
| the console's lost click | See below | The mouse again |

Each of these then passed 30 runs of 30 under `scripts/stress`, at a pressure of up to 94%. So did `status_warns_of_a_rack…` and `a_503_names_its_cause…`, which are unchanged.
The drills, `boto3_is_answered…`, `masters_come_back…`, `the_data_outlives…` and `dead_nodes_are_replaced…` had failed only at a load of 260 or more. They were not stressed or traced, and have only the gate.
The two tests that freeze a coordinator on SQLite still try until they catch it. Neither is known to have failed, and no relay can stand between a process and that file.

**The lost click.** WebDriver finds a button's place, and clicks there some milliseconds later. It reports success whatever it hit. A probe logged each mouse event with the button's place.
In 227 clicks during changes none was lost, and in the test's own steps the button never moved. Then a warning was made to come and go with each refresh, and one click of 300 landed on the card, 38 pixels above the button.
So it takes a warning in those milliseconds, as a starved cluster gives. That this is what happened in CI is inferred: its log was not kept. The test now holds the page's next refresh while it clicks.

**The space that removals leave.** `little_space_is_wasted_and_removal_gives_it_back` once found 303,104 bytes left, against a limit of 300,000. Each commit of removals keeps blocks of the log until a checkpoint,
and the scheduler chose how many of the 50 calls shared one. So the log kept a varying tail, and twelve runs left 274,432 to 299,008 bytes. The test now holds the writer until a batch is queued, and its calls and limits are unchanged.
In 24 runs at a load near 290 it left 278,528 to 290,816, and in the twelve that listed the files the log always had 22 blocks on tmpfs. Two things still vary: the index and the checkpoints take 10 to 12 blocks,
probably by how far the checkpoint had come, and ext4 adds 2 or 3 for the log's extent tree. The worst of both would be 299,008. A fourth block of tree together with the largest index would fail.

**Nine reads for each byte.** The storm `handoff` with the archive's code received 11.82 bytes for each byte rebuilt, against a limit of 10.12. It crashes a node drawn at random, and any change to the product redraws it.
27 nodes with 37 shards each can't all keep to bands of 100, and two losses in one column decode the stripe ([the grid](grid.md)). Of seeds 0 to 8, five drew a node that needs no decode, and each cost 9.05.
The other four decoded 3 to 12 of the 20 stripes, no more than their losses needed, and cost 11.8 to 17.1. So nine reads are the cost of a node in one band, and in so small a fleet many nodes cost more.
The storm now crashes the first node in its draw that needs no decode. Its limits are unchanged, and it allows no decode at all. Allowing a stripe's bytes for each decode would have been looser.

**Two seeds of `real-delay`, not traced.** On a commit that was never merged as it stood, seed 0 saw no name put for 16.2 s while a gateway was cut off one way for 14.3 s.
In seed 9 a rebuild was refused for 10 s, since a restarted node couldn't read its newest marks and another shard was missing. On 4d50439f seeds 0 to 21 pass. Any change reshuffles what a seed does, so that doesn't show that either is mended.

**Seeds.** The cluster tests' draws now follow from one seed. Each thread's name has a series, so the editors' threads don't disturb the draws of the test's own. Timing isn't repeated, of course.
The other suites draw only identifiers without a seed, and one repair rate.

## Checks that proved less than they seemed to

- Four tests returned early without root or a loop device, and counted as passed. They fail now, and so does an ignored test.
- `check_held_up` passed a case whose second edit was refused. Only an `If-None-Match` may be refused now, and it must judge 365 of 441 pairs in a plain or a suspended bucket, 339 in a versioned one, and 68 of 88 in a locked one.

## The build

| | before | after |
| --- | --- | --- |
| `gateway`'s library | 43.7 MB | 34.6 MB |
| `s3`'s | 32.8 MB | 26.6 MB |
| `client`'s | 13.1 MB | 18.9 MB |

That is from boxing 22 of `client`'s functions, though the second build also lacks the bridge to 0.2.0. They were chosen by the sizes of the symbols in `gateway`, where 4.1 of 11.1 MB of code had been `client`'s. The time was not measured apart.
The attribute of `async-recursion` does it in one line each, but can't take `self: &Arc<Self>`. Generic calls, such as `call_with_retries`, are still compiled where they are used.

`in_process` and `rebuild` read their code from the environment, and are no longer compiled twice.

`--only` asks Cargo for `--workspace --test NAME`, since `-p` gives the dependencies other features, and so builds them again. Which suites may have a name is told by the record and by the names in their sources.

## Whole runs

| commit | machine | time | failures |
| --- | --- | --- | --- |
| 4d50439f | a load of up to 390, from other work | stopped after 36 min, with about a third run | the space test; two of `deleting_never_loses…`, whose blobs now go later; the handoff storm's draw; a schema that the client generator couldn't take |
| d172b4e6, from a fresh clone | beside builds, at 39% pressure | 27 min 45 s, with 5 for the build | 10 of 2,987, below |
| 640ac6e4, in a clone whose dependencies were built | quiet, but for its first minutes | 23 min 30 s, with 2 for the build | none of 2,996 |
| a3d90465, from a fresh clone | quiet | 25 min | 1 of 2,996: a catch-up needed a node that `status` had called retired. **The product;** 8b6c61c5 mends it |
| b244f214, with six redesigns | beside builds and a second run, at 53% pressure | 35 min | 12 of 3,178. Three were the product's: two of admission, and a short upload in a slow failover. Two were pins, and five were tests that raced or misspelt. Two scripts mount over `/srv`, where the clone was |
| 5d56dde3, in that clone | beside one small build | 24 min, with 3 for the build | 4 of 3,181: the two scripts and the fuzzer's loop again, and **[last-slice](bugs/last-slice.md), since fixed** |
| 05fbce14 | beside other work | 34 min | [5 of 3,271](ci.md#a-whole-run-of-05fbce14) |
| 0d8fdf19, from a fresh clone, twice | quiet | 25 min; 25 min 30 s | none of 3,277 |
| 93bf96ef, from a fresh clone | beside builds and the promise check, at 58% pressure | 33 min 30 s | none of 3,332 |

| failure | cause |
| --- | --- |
| failover-10's script | **The product.** A backup with no tables was never adopted: in PostgreSQL's single-user mode an error ends the server before a handler sees it |
| `checked-rot`, seed 13 | **The product:** [stale-hold](bugs/stale-hold.md) |
| `lossy-failovers`, seeds 4 and 11 | **The product:** [lost-switch](bugs/lost-switch.md), which is open, and a needless wait of 15 s |
| the six drills, and `ten_changes_in_a_row…` | The judge didn't know that a completion can go before a later put. Judging the two saved histories again showed a second such gap |
| the generated client | In a fresh clone pyenv put its own Python before the tests' |
| porter-4's script, a row's size, a pin and the lint | They had not followed other changes |

- **Each change to the code deals the simulator's seeds anew, and most deals find something.** Three builds in a row each failed one or two seeds, for different causes. So a green run says little about the next commit. Run the seeds before each merge, and trace what they find.
- **The first phase is far longer than the replay's.** It ended 12 minutes after the build, with the pressure near the gate's 40% and the cores 44% idle at one look. The second is as long as the disk's lane, 11 minutes.
  So for 18 minutes the disk's lane has to begin in the first phase, or be shorter. The record has not been refreshed from these runs.

## Why it takes 25 minutes, and not 18

0d8fdf19 passed all 3,277 on a quiet machine, in 1,511 s.

| | s | processor time |
| --- | --- | --- |
| the build | 209 | |
| ordinary tests in real time, beside the simulator | 692 | 8,765 s, and 7,022 for all that computes |
| the judged tests and the six drills | 374 | 4,790 s |
| the disk's five judged tests, alone | 236 | 645 s |

The plans below were replayed with that run's times as the truth, a pressure of 30%, and a seed at 0.82 of a core. The plan that ran gives 1,306 s after the build, where the run took 1,302.

| plan | computing ends | all ends, in s after the build | with the build |
| --- | --- | --- | --- |
| the old record, and a core for each 120 s of a simulator's job | 601 | 1,306 | 25.2 min |
| a fresh record | 553 | 1,301 | 25.2 |
| **the old record, and a core for each 300 s** | 558 | 1,308 | 25.3 |
| both | 494 | 1,304 | 25.2 |
| a fresh record, and the disk's five beside the other tests | 553 | 1,163 | 22.9 |
| both, and the disk's five beside the other tests | 494 | 1,128 | 22.3 |

- **The lane for real time is the limit, and no order changes that.** It has half of the cores, and is full for 1,070 s. We had guessed that the simulator held the run up, since its lane stood nearly idle for two minutes while the hundred seeds waited for 13 cores.
  Narrower jobs end that wait, and gain nothing by themselves. They were kept, since that lane ended within 12 s of the other, and would be the limit once it has a few more tests.
- **The three minutes from running the disk's tests beside others were not taken.** At a pressure of 98% `a_leaver_and_a_helper_lose_index_files` was late in two runs of three. With the cores that it wants it passed four of four.
  They had run alone only because the record was stale, so a fresh one would have put them beside 16 cores of clusters. The plan now says that they run alone.
- **18 minutes need the tests to have 25 cores all the time,** where the judged ones are given 16 so that they pass. The other way is to drop a third of the clusters' work, and that is spread thin: the middle cluster test takes 5.4 s of processor time, and only the ten changes take over 310.
  The build and the tests' waits were not changed.

## Before 0.3.0

The tests in real time were run on disks in memory, at a pressure of 83 to 99%, with new seeds, and the newest most often.

| built from | what ran | passed | failed |
| --- | --- | --- | --- |
| 0d8fdf19 | the 390 that are newer than 185ee113, three times | 1,168 | 2: the late changes above |
| 21a2d19a | half of the clusters, the scripts and `in_process`, and its new tests six times | 574 | 7: those below, and one for a package that the test's copy lacked |
| e1f8b33f | the other half | 511 | 1, below |
| d9f82ebd, with the fix of the fork | 117 of the 157 that are judged or about repair, and the new tests eight times | 197 | none |
| the same, with the cores that they want | the six drills, the ten changes, and those with a leaver's lost index | 6 | none |
| 16ce74b5 | its new tests | 50 | none |

| failure | cause |
| --- | --- |
| `a_successor_gets_the_record…`, in 1 run of 7 | **The product,** by reading. A predecessor that had just crashed used up the successor's turn, so the next page came from the ledger too, and a short record could end before another node was asked. The next is now asked at once. It then passed 30 of 30 |
| a node "ended" a second before its first log line, seen once by another run | **The product,** by reading. `local` published the pid of a forked child that had yet to run, and so still had blanks for arguments. The drill took it for a stranger. Any judged test that adds nodes could meet that. The blanks are now filled in before the fork. No test forces that moment |
| `an_abort_a_deletion_and_a_catch_up…`, in most runs | The test. A purge in the ledger's last seconds is lost with it, and made again |

### What CI leaves out

**The 480 scripts of fixed bugs,** on a release build of 37c2e275: 466 passed, and no bug had come back.

| of the other 14 | |
| --- | --- |
| slots-2, read-flood, stress-2, grid-1 | They judge speeds, and failed at a pressure of 98%. Each passed once it had the cores that it wants |
| tokens-2, vote-2, commit-6 | They waited for a refusal, but an upload now waits for the ledger. Their clients now give up |
| filler-2, recovery-2d | A rehearsed rebuild now fences the real ledger, which they rebuild too |
| keeper-2 | It looked for its bytes on disks that are now encrypted. It tries each node |
| third-3 | It rebuilt a cluster that had never stored anything. That is refused, with the misleading words that none of its nodes answers |
| operator-1 | The catalog's snapshot now brings the bucket back, so the script no longer reaches its case. It only judges the outcome |
| fill-1 | The record of edits takes 1.4 KB of a node for each small blob, where 8a78b3d5's took 0.9, and as much again is kept spare. `fill` counts neither as data. The script now leaves them out too, and allows 2% where it had allowed 5 |
| back-1 | It put the same bytes 1,000 times, and each time they are checked on 1,000 shards. 8a78b3d5 ran out of time too. Each key now has its own |

Those ten pass now. They were not tried on programs that have their bugs. A script that rebuilds from a backup now mostly catches up, and so may pass without the scan that it was written for. Only keeper-2 and third-3 were made to scan again.

**The 40 planted bugs,** on 0d8fdf19, are all found. No patch was stale.

| found by | bugs |
| --- | --- |
| the first seed | 14 |
| 2 to 10 seeds | 14 |
| 12 to 24 seeds | `rule-1-old-committee`, `rule-2-closed-lease`, `unvouched-denial`, `partition-replaces`, `uncallable`, `bad-sector` |
| 106 seeds | `rule-7-failed-sync` |
| the tests that they named already | `rule-4-tenure`, `rule-5-unproved`, `missed-uploads` |
| a unit test, which they name now | `rule-3-old-report` and `refused-reads`. Some 135 seeds missed each, where 8 and 12 had found them on e345fdc. Why was not traced |
