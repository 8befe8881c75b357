# slots-1: reads of a lost blob held up those of sound ones

**Found by** an independent test of [admission by delay](../admission.md), which had brought it in. No release had it.

**How it showed.** 200 clients asked for a blob that was lost. A read of a sound one then took 8.75 s, on an idle cluster.

**Cause.** A read kept its slot through the 1.5 s in which it tries again. A failure teaches the limit nothing, so about 28 of them filled it.

**Fix.** It gives the slot back when its first try fails. The later ones are paced, and still bounded by memory. The sound read then took 0.05 s.

**Test.** `scripts/repros slots-1`.

**Left.** A first try that waits for frozen nodes keeps its slot that long. And a slow reader keeps one for up to a stripe: beside 85 that took 300 kB/s each, small reads took 1.2 to 1.7 s.
b7cba580 let in 47 of those, and its small reads took under 0.1 s after the first. Each is one run on a crowded machine, and the cause was only read from the code.
