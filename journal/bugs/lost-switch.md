# lost-switch: a failover that loses a fresh switch needs a scan (open)

An outage, with no loss. **Found by** the simulator: `lossy-failovers`, seed 4, on d172b4e6.

**How it shows.** A switch is committed, and one node hears of it. 0.18 s after the switch a server is promoted that lacks it, before any holder of the first volume has fetched its row.
The catch-up then says "the nodes know of a switch, or a scan, that no row records", and waits for `ledger rebuild`, which scans. It takes a failover that loses commits, which synchronous replication prevents, in about the second after a switch.

**Two designs, neither tried.**

- Each node stores the switch's row before its memo. That is 370 KB for each of 2,000 nodes, before they acknowledge in the new epoch, so it would fall on the main job.
- The catch-up goes on from the last recorded fleet. An upload in the new epoch would have stored the row, and so would the change's end, so none was confirmed and nothing was released. That needs a model check, and must tell a switch from a scan.

**Test.** `a_ledger_that_loses_commits_in_failovers_catches_up_by_itself` has its twelve seeds as before, and is expected to fail. It replays each seed that fails, and passes only if the cause is this one.
**It rests on a seed,** so another change to the code can make it say that the bug no longer shows. Fix the bug, or force the order in a case of its own.

**Fixed with it.** In seed 11 an upload was decided just before a catch-up ended, and its gateway asked for 15 s to have that commit attested. A forgotten commit never comes back, so that answer is now final, and the client's retry goes through.
