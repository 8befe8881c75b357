# last-2: doubt-1 is still there if reads give garbage (open)

**Found by** an independent test of the later fixes.

**Trigger.** doubt-1's, with 0x5a for zeros. It is not in that bug's "Left".

**Cause.** `blank::gives_nothing`, and so `search::probe` and `Edits::is_blank`, know only zeros and errors.

**Why it is open.** No fix has been tried yet. Suggested, from reading: count a node as salvaging if `edits-0` has data at 0 and no frame in it parses, whatever the bytes. The same for a set-aside file with no sound trailer or record.

**Test.** `scripts/repros last-2` runs [its script](../../repros/last/a-rebuild-takes-garbage-for-absent.py), which is expected to show the bug.
