# slots-1: reads of a lost blob held up those of sound ones

**Found by** an independent test of [admission by delay](../admission.md), which had brought it in. No release had it.

**How it showed.** 200 clients asked for a blob that was lost. A read of a sound one then took 8.75 s, on an idle cluster.

**Cause.** A read kept its slot through the 1.5 s in which it tries again. A failure teaches the limit nothing, so about 28 of them filled it.

**Fix.** It gives the slot back when its first try fails. The later ones are paced, and still bounded by memory. The sound read then took 0.05 s.

**Test.** `scripts/repros slots-1`.

**Left.** A first try that waits for frozen nodes keeps its slot that long. Slow readers kept theirs too: [slots-2](slots-2.md).
