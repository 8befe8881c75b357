# plan-5: `status` called blobs lost that every gateway could read, when nodes only couldn't reach a coordinator

**Found by** an independent test of the fix of [words-6](words-6.md), which caused it.

**How it showed.** With three nodes of ten cut from the coordinator, `status` had a `Lost` line, and all blobs read back.

**Cause.** Dead means only that no coordinator has heard a node.

**Fix.** Each gateway announces whether it reaches enough working nodes to read. While one does, no blob is called lost for its nodes' being dead.

**Test.** `no_blob_is_called_lost_while_a_gateway_reaches_its_dead_nodes`, and `scripts/repros plan-5`.

**Cost.** A field in `Announce` and in `status`; a loss shows only once the gateways have noticed too.
