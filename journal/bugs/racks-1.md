# racks-1: one node that couldn't be replaced within 2f kept all others from being replaced

**Found by** an independent test of [heal-1](heal-1.md)'s fix, which caused it. It was never released.

**How it showed.** Five racks held 2f each, and a node of the smallest died. It was kept, and so was every node that died after it, in any rack. The second death stopped uploads, and the fourth reads.

**Cause.** A plan that took a rack past 2f to replace failed nodes was refused, and the fallback keeps all of them.

**Fix.** That refusal is gone. Deaths are certain and a rack's loss is rare, so repair comes first, and `status` warns of the rack.

**Test.** `failed_nodes_are_replaced_even_if_that_takes_a_rack_past_2f`.

**Cost.** With too few racks left, a change that starts by itself can take one past 2f, as it could before.
