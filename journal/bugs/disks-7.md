# disks-7: errors on a node's `edits-N` count as no fault, so it makes a change twice as long as its bound, and is never replaced (open)

**Found by** an independent test of the disks.

**It takes.** One fault on one node, within f: its `edits-N` can't be opened, as with another owner or mode.

**Trigger.** `chmod 0 edits-*` on one node of ten, and then two changes.

**Seen.** The margin stays 100, with no warning, and the node logs nothing at all. The change takes 40 s, with a bound of 20 s, and gives up on the node. The next leaves it all its shards and gives up on it again, so the margin stays at 0, and nothing says why.

**Cause.** crates/node/src/edits.rs, `keep_edits`, drops `catch_up`'s error and tries again. `read_edits` and `add_edits` tell `DiskHealth` nothing, and the spot checks look only at the log, the slice files and the identity. Only `Error::Full` is handled. So the node passes for a sound holder that is still reading back.

**The same mistake.** EIO from writing or making that file takes the same path. Failures of `record_sealed_mark` and `record_memo` (follow.rs, inventory.rs) are dropped in the same way.

**Why it is open.** No fix has been tried yet. Suggested, from reading: pass those outcomes to `DiskHealth`, and log the first.

**Test.** `scripts/repros disks-7` runs [its script](../../repros/disks/a-node-that-cannot-open-its-edits-makes-a-change-late.py), which is expected to show the bug.
