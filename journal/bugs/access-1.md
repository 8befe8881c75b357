# access-1: one node's long `domain` stopped every gateway

**Found by** an independent test of access and overload.

**It takes.** One node's own secret and one line in its `node.toml`, for one join. Nothing else fails.

**Trigger.** Restart a node with `domain = "xxx…"` of 16 MiB less 2,000 bytes. Kill it, and retire it through the API.

**Seen.** The join is taken. From then on `status`, `retire`, `token list` and `epoch advance` exit with 1, "a head of 16783601 bytes is over the limit of 16777216". `token revoke` exits with 1 too, though it takes effect. A gateway that starts answers every read and upload with 400. One that was running answers reads with 400, and uploads with 503 once the dead node has been replaced. The node's retirement and a restart of the coordinator change nothing. The way out that worked is to start a node under that name with a new secret, which no message suggests, and `status` can't name the node.

**Cause.** coordinator/src/nodes.rs, `admit`, stores `call.profile` as it came, and only its name is bounded. The profile is in every `View` and `Status`, and those must fit `MAX_HEAD` (wire/src/frame.rs). A retired member keeps its profile for 30 days or more (protocol/src/fleet/forget.rs). The wire's refusal is `RpcError::Invalid`, hence 400.

**Fix.** A node's name, address and domain have at most 512 bytes and no control character. The node checks that as it starts, and the coordinator at its join. A rebuild cuts them to fit. The lists in a heartbeat are cut before they reach the ledger. The other thing that could outgrow a view, the list of tokens, takes no new one beyond 8 MB, and can always be revoked from.

**Test.** `a_node_puts_nothing_long_or_unprintable_into_a_view_or_a_report`, `tokens_never_outgrow_a_view_and_the_last_can_be_revoked`. `scripts/repros access-1` runs the script that first showed it.

**Cost.** A cluster can make about 200,000 tokens in its life, and have 100,000 at once.
