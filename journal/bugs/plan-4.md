# plan-4: a gateway whose uploads filled its link failed both `/readyz` and `/readyz/reads`

**Found by** an independent test of the fix of [words-7](words-7.md), which caused it.

**How it showed.** With uploads that filled a gateway's link to the nodes, both checks gave 503 in two polls of three, while every request worked.

**Cause.** The probe shares its connections with the puts, and one that wasn't answered in 10 s counted against its node.

**Fix.** A late answer says nothing, and the node's last one stands. A node that is silent still shows in its link, as before.

**Test.** `a_probe_counts_against_its_node_if_it_fails_and_not_if_it_is_late`, and on a slow link `scripts/repros plan-4`.

**Cost.** None.
