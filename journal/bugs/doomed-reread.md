# doomed-reread: an upload whose slivers had gone took 5 s more to fail

**Found by** the simulator's seed 66, once the fixes of the ledger's history and of detours had dealt it anew.

**How it showed.** The only gateway was frozen four times, each for longer than a session lasts, while changes went on. A slow upload needed four tries, and waited 13.6 s outside those faults.

**Cause.** A stripe that has been freed is read back to be sent again. `reread` went on for 5 s whatever the answers, so as to outlast a restart. Here its holders had deleted it, and said so. The first try spent 5.1 s after its thaw on that. The next two got no answer in about 4 s each, and were not traced.

**Fix.** It gives up at once if holders say that they lack more slivers than can be spared. Silence still gets the 5 s.

**Test.** Seed 66 passes, but the fix deals the rest of that seed anew, so this is weak evidence, and no test aims at it. A broken bound on stalls now prints the last tries' answers.
