# F1: a node's files were a key to the archive, even after it had retired

**How it showed.** `shardtide token create NAME --role admin --config node.toml` worked. The same secret gave any S3 key, signed certificates, and stopped all uploads with one forged call.

**Cause.** Every process had the one join secret, and no call asked who made it.

**Fix.** A node has [a secret of its own](../node-secrets.md). It opens only the calls that are listed for nodes, in that node's name, and ends when the node has retired.

**Tests.** [node_secrets.rs](../../crates/shardtide/tests/cluster/node_secrets.rs), which tries every kind of call on a coordinator and a node with a working node's files and a retired one's;
[own_secrets.rs](../../crates/coordinator/tests/decisions/own_secrets.rs); [permissions.rs](../../crates/wire/tests/sockets/permissions.rs);
`a_machine_with_only_nodes_gets_neither_the_join_secret_nor_the_ledgers_password`. Three in four of the simulator's nodes have their own secrets.

**Cost.**

- Each node needs a file made for it, and renewed three times when the join secret changes. A check that clones a node's settings under a new name must make one ([patch](../patches/change-3.patch)).
- A node that has heard from no coordinator for dead-after (10 to 60 s) serves no repair to such nodes. It still serves gateways.
- A handshake with a node checks one more signature, and gateways check acknowledgements. Neither was measured.
- The fleet's record, joins, heartbeats, marks and nodes' identity files gain fields. An identity file takes two or three blocks, where it took one.
- An older program can't talk to a node that has its own secret.
