# doubt-4: real rot on a hard disk that is over half full is no longer healed (open)

**Found by** an independent test of the fixes to the store.

**Trigger.** A stopped node's index and slice files are really ruined. It is 74% full.

**Seen.** It heals until it is 100% full, with 27 of 90 blobs still degraded. `status` says "Make room, or add nodes", and names nothing as set aside.

**Cause.** `search::run` frees a file only after `--delete-after`, even when the node has verified replacements for its whole range, and however short of room it is.

**Why it is open.** No fix has been tried yet. Suggested, from reading: free a file once the node lacks nothing live in its partition, as its holder. When short of room, heal and free partition by partition. Show set-aside bytes in `status`.

**Test.** `scripts/repros doubt-4` runs [its script](../../repros/doubt/real-rot-on-a-disk-that-is-over-half-full-is-not-healed.py), which is expected to show the bug.
