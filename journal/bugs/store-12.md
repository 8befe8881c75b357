# store-12: an index that was lost under a running node was forgotten one file at a time

**Seen.** `a_lost_index_costs_no_space` failed in five runs of six on a busy disk. The node's log grew by 6 to 10%, where 5% is allowed, and it made 200 to 500 commits to forget what it had lost.
On f9ad484 two such runs gave 3 and 5%.

**Cause.** A reader that met a missing file told the audit of that one only, and had its slivers forgotten in a commit that keeps a block of the log. Those commits made checkpoints due, and checkpoints went before the audit.

**Fix.** One missing slice file has every length checked, and the audit goes before a checkpoint unless that is overdue. It now takes 5 to 11 commits.

**Cost.** The writer looks at the size of every file when it first hears of a missing one.

## What was left

**The test still failed about once in 14 on a busy disk.** Each slice file that is mended, flushed or compacted puts a block in the log, until a checkpoint ends. With 600 files that is 2.4 MB each time, where a twentieth is 1.4 MB.
Sampling the directories showed up to 7 MB of it just after the `fsck`, and none once the node was at rest.

- *The test* measured 5 s after the `fsck`, whether or not the node had finished, and took its baseline in the middle of the nodes' first checkpoints. It now waits for both to be at rest.
- *The store* kept the blocks of compactions that followed its last checkpoint, up to 16 MB, for as long as it was idle. Once compaction rests, 64 of them now bring a checkpoint that flushes nothing
  (`compactions_leave_nothing_in_the_log_of_an_idle_store`). That costs a few syncs.

The test judges the whole directory again, beside the log: a twentieth, and a block for each slice file. That block is no waste. The harmed nodes have flushed their newest entries, and the others have yet to.
A twentieth alone is 1.6 MB of these small directories, and those blocks are 2.4 MB. In between, the limit had come to 7.9 MB.

Of 24 runs since, on a machine with ten times more work than cores, 21 passed. The harmed logs were at most 0.2 MB above the others', and the directories 2.9 MB, of 4.0 allowed.
The three failures came with six or seven copies at once. In one `fsck` wasn't clean within 90 s, one failed while its tokens were being made, and the message of the third was lost.

**An audit step that kept failing** used up the writer's turn after every put, so checkpoints waited until they were overdue, and puts then waited for them. A failed step now leaves the turn to the checkpoint
(`an_audit_that_keeps_failing_holds_no_checkpoint_off`).

**An independent check** counted the checkpoints that flush nothing in `a_power_cut_at_any_step_breaks_no_promise_nor_does_another_while_recovering`. About 2,900 were begun, 2,400 of them with entries still in memory, and it passes.
