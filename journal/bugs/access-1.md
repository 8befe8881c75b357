# access-1: one node's long `domain` stops every gateway, and goes on doing so after the node has retired (open)

**Found by** an independent test of access and overload.

**It takes.** One node's own secret and one line in its `node.toml`, for one join. Nothing else fails.

**Trigger.** Restart a node with `domain = "xxx…"` of 16 MiB less 2,000 bytes. Kill it, and retire it through the API.

**Seen.** The join is taken. From then on `status`, `retire`, `token list` and `epoch advance` exit with 1, "a head of 16783601 bytes is over the limit of 16777216". `token revoke` exits with 1 too, though it takes effect. A gateway that starts answers every read and upload with 400. One that was running answers reads with 400, and uploads with 503 once the dead node has been replaced. The node's retirement and a restart of the coordinator change nothing. The way out that worked is to start a node under that name with a new secret, which no message suggests, and `status` can't name the node.

**Cause.** coordinator/src/nodes.rs, `admit`, stores `call.profile` as it came, and only its name is bounded. The profile is in every `View` and `Status`, and those must fit `MAX_HEAD` (wire/src/frame.rs). A retired member keeps its profile for 30 days or more (protocol/src/fleet/forget.rs). The wire's refusal is `RpcError::Invalid`, hence 400.

**The same mistake.** `address` is as unbounded, and is also in `Roster` and in its watchers' heartbeat answers. `ledger rebuild` copies profiles from the nodes and the backup. `nodes` prints a node's address with its escape codes (seen once).

**Why it is open.** No fix has been tried yet. Suggested, from reading: refuse a join whose domain or address is over a few hundred bytes or has control characters, and do the same in a rebuild. Report an answer that is too long as unavailable.

**Test.** `scripts/repros access-1` runs [its script](../../repros/access/one-nodes-long-domain-stops-every-gateway-even-after-it-retires.py), which is expected to show the bug.
