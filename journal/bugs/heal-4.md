# heal-4: a released copy that turns up late is never copied, and keeps a loss from counting as one, so no change can finish (open)

**Found by** an independent test of the core.

**Trigger.** A growth, within `--delete-after`. A power cut, after which enough disks are empty to lose blobs. Old nodes that have released copies boot 12 s after their successors.

**Seen.** A change with a bound of 14 s is late after 41 s, "Waiting for new5 ... new9", which are well and store nothing. If the old nodes boot first, it takes 1 s.

**Cause.** node/src/heal/pass.rs, `ask_others`, takes no copies from any node but a previous holder once `doubt_copies` is on, which is after 3 s of stall, and a lost stripe stalls for ever (`Progress::made_at` isn't reset at a switch either). But `AvailabilityMap::lost` leaves out every stripe of which any node offers a copy. So the stripe is neither copied, nor rebuilt, nor lost.

**The same mistake.** With over 4,096 extents it needs no late boot. One lost stripe in the first window keeps the stall growing, so released copies in all later windows are ignored.

**Why it is open.** No fix has been tried yet. Suggested, from reading: give those copies their one try, as `fetch` does for previous holders'.

**Test.** `scripts/repros heal-4` runs [its script](../../repros/heal/a-released-copy-that-turns-up-late-keeps-a-change-from-finishing.py), which is expected to show the bug.
