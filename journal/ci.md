# CI in half the time

The plan has since been [replaced](reliable-ci.md).

**Problem.** `scripts/test` took 33 to 50 minutes on 32 cores, and a test that was starved failed the whole run. The aim was 18 minutes, with the same tests, seeds and limits.
It ran in stages: clippy, the build, `decisions` alone, the simulator beside the unit tests, and only then the clusters, eight at a time whatever their size.

## Where the time goes

Every test of 3fecdfbb but two drills and `ten_changes_in_a_row…` was run once in a process of its own. Other work kept the machine's 32 cores at a load of 60 to 330, so the processor times are the ones to trust.

| | tests | processor time |
| --- | --- | --- |
| clusters | 380 | 5,250 s |
| the simulator and the model check | 80 | 4,800 s |
| all other tests | 1,300 | 1,300 s |
| the six drills, measured apart | 1 | 190 s, in 340 s |
| building the workspace, without its dependencies | | 3,530 s |
| clippy, after the build | | 310 s |

That is about nine minutes of 32 cores. The tests that have the real disk one at a time took 605 s at a load of 50 to 120, with one core busy on average.
So the shortest run is the build, then that lane with everything else beside it, then the test of a hundred nodes.

## The runner

| option | |
| --- | --- |
| `cargo test`, with seats by the number of nodes in the harness | Not built. It can't start the longest first, and gives no test's time. Nodes also foretell little: the ten of `a_leaver_and_a_helper_lose_index_files` take three cores, and the twenty of most tests under one |
| cargo-nextest | Not built. It has weights and priorities, but as lists that are kept by hand. It records no processor time, wraps tests only by an experimental feature, and would be compiled on each new machine |
| **`scripts/runner`** | Weights come from the last record, which a run writes. Each test's process adopts its orphans, so a detached cluster's time is counted |

[CONTRIBUTING.md](../CONTRIBUTING.md#how-the-tests-are-run) has the lanes.

- **Timed tests get priority, and not a set of cores.** `local up` sizes each node's threads by the cores that it sees, so `taskset` would change what is tested. They are admitted up to half of the cores, and the simulator runs at `nice` 15.
  It could go no lower safely: a seed keeps to one core, and 30 s without a step count as a hang.
- **A record from a crowded machine makes tests look light.** One took 0.7 cores there, and 2.8 later. So a cluster counts as at least one core, and as up to three by its processor time alone.
- **Each timed test has a disk in memory of its own,** which takes 60 ms to make. Unit tests, `decisions`, `in_process` and two short drills had the real disk, and now have that too, so that the six drills can have the real one from the start.
  They no longer meet a disk that is slow by accident ([busy-disk](bugs/busy-disk.md)). `crates/store/tests` still has the real one.
- **Each test in real time has process ids of its own.** `rebuilders_behind_one_narrow_link_all_heal` once asked a node that it had killed for its metrics. The driver takes any process with the node's id and no command line for the node,
  and a kernel thread has none. That the id had come round is inferred, and was not seen.

**What starvation breaks.** Five of the 1,760 failed, all at a load above 260, and all passed at 50 to 120: `the_data_outlives_every_original_node`, two of the tests that keep a disk busy, and
`dead_nodes_are_replaced_in_a_fleet_that_is_nearly_full` on both ledgers. That last one gives a plan two minutes, and took up to 116 s of processor time in all, so it waits for a quiet machine.
In later, partial runs at a load of 300 to 400 these failed too, and had passed before: `masters_come_back_though_no_node_is_dead_any_more`, `a_drill_catches_a_lying_program`,
`status_warns_of_a_rack_that_cannot_be_lost_until_there_are_enough` and `put_goes_on_through_another_gateway`.

## The build

An async function is compiled in each crate that awaits it. `node`'s own library had 1.3 MB of code, and its test `in_process` 34 MB.

| change | processor time |
| --- | --- |
| boxing `Node::run`, `Coordinator::open`, `Coordinator::run` and `recover` | `decisions`: 170 s to 96 s. `node` and `coordinator` themselves take longer, once |
| no unit-test build of the simulator, which has no unit tests | it had taken 259 s of a crowded machine's time, in the build's tail |
| both | a fresh clone with its dependencies: about 3,000 s, where the workspace alone had taken 3,530 s |
| not taken: `lto = "off"` | `decisions`: 170 s to 113 s |
| not taken: `opt-level = 1` | to 141 s, and to 104 s with no LTO |
| not taken: two codegen units | to 106 s, on two cores at most |

The tests take four times the build's processor time, so code that is a tenth slower would cost what `lto = "off"` saves. How much slower it is was not measured. SQLite's C is built as before, beside the other dependencies.
`client`'s calls are still compiled in `s3`, `gateway` and each test that has one.

**`--profile quick`** is `release` with no LTO, and incremental. Rebuilding the program after a change to `client`, once each, with 16 jobs at a load of 50 to 70:

| change | time | processor time |
| --- | --- | --- |
| a constant | 8 s | 10 s |
| an `await` more in `Upload::write` | 34 s | 64 s |
| a field in `Client`, and an `await` more in every call to a coordinator | 61 s | 255 s |

The last two wait for `s3`, then `gateway`, then the program. What the profile costs in speed was not measured.

## The linters

Files from b7cba580 are exempt. Asking git would fail in a shallow clone, and hashes would end the exemption at the first edit, so they are listed by path.
When a listed path is gone, its file name stays exempt in any folder. So a move needs no edit, but a new file may slip through under such a name.

## Whole runs

| commit | machine | time | failures |
| --- | --- | --- | --- |
| cd382855 | a load of up to 340, from other work | 22 min | a test that looked for a name across the sectors of `marks`; and three that passed on the next run: `six_drills…` (seed 4: with no fault, puts took over the 3 s that its clients wait), `boto3_is_answered…` (503s for requests that were held up) and `masters_come_back…` (a late change) |
| b4dbc1aa, from a fresh clone | about four cores of other work | 16 min 17 s | a stale pattern in `planted-bugs.toml`, and [a real bug](cost-of-a-call.md) |

The record of times is from the second.

## Release 0.2.0

| commit, from a fresh clone | machine | time | failures |
| --- | --- | --- | --- |
| a2989d83 | quiet | 23 min, where the aim is 18 | none |
| 41c75739 | a load of up to 350 | 30 min | none |
| e3e42944 | a load of up to 320 | 26 min | one of 2,143 |

That one is `uploading_flat_out_adds_nothing_to_what_a_change_moves`: 8,810,331 bytes moved, of 7,956,400 planned, or 1.107 where 1.1 is allowed. a2989d83 gave [the same ratio in one run of twelve](archive-profile.md).
The two leavers held 4.5 and 4.3 MB at the end, which is what moved. So the plan seems to have left something out, perhaps uploads that were open at the switch. The causes are in [stress-7](bugs/stress-7.md).

## After 0.2.0

| commit | machine | time | failures |
| --- | --- | --- | --- |
| 6417779f | a host that gave it about half of its cores | 67 min | [new-voters](bugs/new-voters.md); a judged test that stalled beside the simulator; and the test of a hundred nodes, whose cause was not found |
| 2838975a | a load of up to 440 | 34 min | a record that had grown past its limit; a test that raced two warnings; and fixed bugs that were listed as open |
| 3ddd0065 | a load of up to 450 | 29 min | a simulated change that the first fix of [stripes-1](bugs/stripes-1.md) made late; and [sync-gap](bugs/sync-gap.md) |

The record of times has the new tests from the last of these.

## After two refusals

CI had refused two commits running, each for one test of 3,181. So the tests in real time were run again and again with new seeds, each in its own namespaces and on a disk in memory, and the simulator's seeds twice.
**Other work kept the CPU pressure at 80 to 97%, where CI has 25 to 50%.** No time was stolen. A cluster test that fails now keeps its processes' logs in `target/tmp`.

| built from | what ran | passed | failed |
| --- | --- | --- | --- |
| cc34f8d3, with the fix of two-margins | `judged::`, but for the ten changes | 392 | 8, all `a_leaver_and_a_helper_lose_index_files`, of its 11 runs |
| the same | most other cluster tests, once | 511 | none |
| the same | the regression scripts, once | 64 | none |
| the same | the failovers, the packaged fleet, their scripts and the drills, twice | 77 | the six drills, once |
| the same | `decisions` | 226 | none |
| the same | the first hundred seeds, and two cases | 2 | seed 92 |
| 618ba34d, with woken-gateway's fix | `seeds` | 16 | seed 33, and seed 1 of `busy-ledger` |
| 38fdf67a, with twice-read's fix | `judged::`, but for those that lose index files | 107 | the ten changes, in their only run |
| b678f7b7, with the fix of the date | `decisions` | 233 | none |

The table leaves out 42 runs that couldn't start PostgreSQL, during 20 minutes in which the machine's `/dev/null` had the wrong mode.

| failure | cause | could CI meet it? |
| --- | --- | --- |
| `wiped_nodes_count_against_f…`, in CI | **The product:** [two-margins](bugs/two-margins.md) | It did. So could any test with two coordinators that relies on `status` |
| stalls of over 10 s in the drills and with lost index files | **The product:** [twice-read](bugs/twice-read.md). Those tests weren't run again with the fix | If an upload's duplicate meets a switch in a bad moment |
| late changes with lost index files | It had a third of the three or four cores that it uses. It is now charged 12 | Only beside much else |
| the ten changes | Probably **the product:** [deleted-decode](bugs/deleted-decode.md) | Yes. It takes no starvation |
| seed 92 | **The product:** [woken-gateway](bugs/woken-gateway.md). The fix deals that seed anew, so its passing shows little | With any deal |
| `busy-ledger`, seed 1 | The simulator counted an undelete after its grace as a refusal. The change was not run | With any deal |
| `fast_clocks`, seen by another run | **The product.** A date that is derived from the last change was ahead by the time between two readings in that change's transaction. It now leaves a transaction's 5 s out, and passed 30 runs of 30 | Yes |
| `full_disks_go_on_taking_deletions…`, seen by another run | The test took it that every node has the key | Yes |
| `commands_outlast_a_rebuild…`, in a whole run of 05fbce14 | **The product:** [late-memos](bugs/late-memos.md) | It did |
| seed 33 | **The product:** [rotted-retired](bugs/rotted-retired.md), which was fixed later | With a rare deal |

**Seed 33.** A holder's identity files had rotted when the ledger was rebuilt, and it came out as retired while it had the only copy of four shards of a new stripe. That is within f, since the node had failed, and no blob was lost.
But the simulator demands that no retired node be needed. By reading, `NewFleet::switched` keeps such a node only if no other has anything of its slice, and here others may have had older stripes. That was [later confirmed](bugs/rotted-retired.md).

**Seen by another run, and not traced here:** in seed 6 of `real-delay` a rebuild was refused, safely, because a node with the remnant of a zeroed file still counted as salvaging. That is [blank-1b](bugs/blank-1.md).
**Suspected, and not met:** `the_primary_is_killed` passed twice, and the first test of `snapshots.rs` once, which proves nothing.

### The time

CI took 28.7 minutes: 6 for the build, 12.5 for the first phase, 5.5 for the judged tests, and 4.7 in which the disk's lane ran alone. The tests use 23,000 s of processor time, which is 12 minutes of all 32 cores. So 18 minutes can't be had by planning.

| option | |
| --- | --- |
| **The computing tests go by their length, and a new one counts as long** | A new one used to be put last, with one seed at a time, and the judged tests wait for the last. The record lacked 38 of them |
| Three eighths of the cores for real time while anything waits to compute | Worse in the replay: 18.1 minutes after the build, against 16.6. The timed lane is the longest, and must never be kept short |
| Five of the disk's tests on disks in memory | Not taken. It would save about four minutes, but they have found a bug that only a real disk shows |
| Making the simulator or a cluster cheaper | One profile of each was flat: no symbol had over 7% |

The record has since got 535 tests that it lacked, from busy runs. On it the replay gives 18.5 minutes after the build, so about 24.5 in all. **No whole run has been timed with it.**

### A whole run of 05fbce14

From a fresh clone, beside other builds and tests, it took 34 minutes at a CPU pressure of 59%. Five of 3,271 failed, and each has since been changed. The ten changes and the six drills passed.

| failure | cause |
| --- | --- |
| `no_disk_shows_a_sidecar…` | **The product.** A gateway kept its unsaved reads in plain text |
| `commands_outlast_a_rebuild…` | **The product:** [late-memos](bugs/late-memos.md) |
| `the_alerts_fire…` | It looked for a metric that only `mirror` serves |
| `a_small_read_goes_round…`, on both codes | It counted two links to each node, and there are now three |
