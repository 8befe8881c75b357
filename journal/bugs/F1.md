# F1: a node's files were a key to the archive, even after it had retired

**How it showed.** `shardtide token create NAME --role admin --config node.toml` worked. The same secret gave any S3 key, signed certificates, and stopped all uploads with one forged call.

**Cause.** Every process had the one join secret, and no call asked who made it.

**Fix.** A node has [a secret of its own](../node-secrets.md). It opens only the calls that are listed for nodes, in that node's name, and ends when the node has retired.

**Tests.** [node_secrets.rs](../../crates/shardtide/tests/cluster/node_secrets.rs), which tries every kind of call on a coordinator and a node with a working node's files and a retired one's;
[own_secrets.rs](../../crates/coordinator/tests/decisions/own_secrets.rs); [permissions.rs](../../crates/wire/tests/sockets/permissions.rs);
`a_machine_with_only_nodes_gets_neither_the_join_secret_nor_the_ledgers_password`. They were seen to fail with each of these switched off: the list of open calls, the roll, the ended serials, the checks of name and serial, and the seals. Three in four of the simulator's nodes have their own secrets.

**Cost.**

- Each node needs a file made for it, and renewed three times when the join secret changes. A check that clones a node's settings under a new name must make one, or use the join secret ([patch](../patches/change-3.patch)).
- A node that has heard from no coordinator for dead-after (10 to 60 s) serves no repair to such nodes. It still serves gateways.
- A handshake with a node checks one more signature, and gateways check acknowledgements. Neither was measured.
- The fleet's record, joins, heartbeats, marks and nodes' identity files gain fields. An identity file takes two or three blocks, where it took one.
- An older program can't talk to a node that has its own secret.

**An independent check** read which calls are open to nodes, and went through the ways to a token, an S3 key, a certificate, a mark, another's name and the ledger's password. It found none, and nothing that lets
a retired node read a sliver or stop an upload. It found that a working node's secret can have blobs lost ([F1b](F1b.md), since fixed, and [F1c](F1c.md)). On running clusters it tried an upgrade from f9ad484, a wiped disk, a change of the join secret,
and a name used again followed by a restore and a rebuild. No honest node was locked out, and the replaced secret stayed ended. It added tests of a forgotten node's secret and of another's scrub records.
It changed the patch to change-3: a clone with its own secret is turned away before the call is sent, so the repro no longer reached the check that it is about. Floods and half-sent frames were tried later ([F1e](F1e.md)), and its lesser limits are [F1d](F1d.md).
