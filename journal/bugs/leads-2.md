# leads-2: after a power cut an `fsck` job ends at once, and lists every blob as unreadable (open)

**Found by** an independent test of earlier tests' leads.

**Trigger.** Everything is killed during a job. The coordinator boots before the nodes: 12 s for a young job, 25 s for an old one. No upgrade is needed.

**Seen.** With a whole margin, `fsck --resume 1` gives "20 blobs checked: 20 degraded, 20 unreadable". All 20 read back, and a new job is clean.

**Cause.** coordinator/src/fsck/worker.rs, `call`, waits min(age / 8, dead-after), so 10 s at most by default, however old the job. `scrub` asks a failed node again only "for as long as any other is reading". If all fail, it goes to `Checking` with all in `unchecked_nodes`, which `gather` never asks again.

**The same mistake.** `gather`, in the checking phase (seen once, by accident). There the silent nodes aren't added to `unchecked_nodes`, so the summary doesn't say why. By reading, so does a coordinator that is cut off from the nodes for that long.

**Why it is open.** No fix has been tried yet. Suggested, from reading: while the holders of over f shards are silent, have the job wait, and say so. Tell "not checked" from "unreadable" in findings.

**Test.** `scripts/repros leads-2` runs [its script](../../repros/leads/fsck-calls-every-blob-unreadable-after-a-power-cut.py), which is expected to show the bug.
