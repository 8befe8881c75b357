# recovery-8b: a ledger that has gone back unannounced serves a name's old value (open)

**Seen.** The rows are put back under a coordinator that saw none of the loss, and no node is heard. A key that had been overwritten gets 200 with its old value.
A revoked token is accepted likewise. It ends with the first heartbeat from a node that saw a lost commit, or the first denial or upload that reaches one.

**Cause.** Only denials, listings and deletions [wait for the nodes](../vouching.md).

**Not fixed.** Every S3 read would need a round to the nodes, and would get 503 when over f shards have just failed, though its bytes can be read with 2f down.

**Test.** `a_name_does_not_show_its_old_value_before_any_node_is_heard`, which is expected to fail.
