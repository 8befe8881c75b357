# leads-2: after a power cut an `fsck` job ended at once, and listed every blob as unreadable

**Found by** an independent test of earlier tests' leads.

**How it showed.** Everything is killed during a job. The coordinator boots before the nodes: 12 s for a young job, 25 s for an old one. No upgrade is needed. With a whole margin, `fsck --resume 1` gives "20 blobs checked: 20 degraded, 20 unreadable". All 20 read back, and a new job is clean.

**Cause,** as the code then was. coordinator/src/fsck/worker.rs, `call`, waits min(age / 8, dead-after), so 10 s at most by default, however old the job. `scrub` asks a failed node again only "for as long as any other is reading". If all fail, it goes to `Checking` with all in `unchecked_nodes`, which `gather` never asks again.

**The same mistake.** `gather`, in the checking phase (seen once, by accident). There the silent nodes aren't added to `unchecked_nodes`, so the summary doesn't say why. By reading, so does a coordinator that is cut off from the nodes for that long.

**Fix.** A job [waits](../../crates/coordinator/src/fsck/outage.rs), and says for whom: while no node answers, and once over f shards have fallen silent for as long again as it has run, up to an hour. Then it goes back to the scrub. Every node is asked about every page, also one whose scrub has failed, and one that fails a page is listed as unchecked.

**Test.** `a_job_waits_for_a_fleet_that_is_off`, `a_job_waits_out_a_power_cut_and_not_nodes_that_are_gone`, and `scripts/repros leads-2`.

**Cost.** Beyond f a job takes up to an hour longer, and with every node off it doesn't end.
