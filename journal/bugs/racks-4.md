# racks-4: `/health` and `fsck` counted another cluster's slivers

**Found by** an independent test of the fixes to clusters and ledgers.

**Seen.** As in [fleet-5](fleet-5.md), two clusters had one join secret, and machines moved with their names, secrets and addresses. The first then called a blob whole that had 70 of 100 shards, and its `fsck` passed or hung.

**Cause.** Only puts and marks named their cluster. Other calls went by the node's number.

**Fix.** A process names its cluster when it opens a connection, and a node that has joined another answers no call on it. So no call can leave that out. It is checked at each call, since the node may join after the handshake. Until it has, it goes by its data directory's cluster.

**Test.** `a_cluster_with_the_same_secret_has_neither_its_slivers_nor_its_certificates_taken`.

**Cost.** 24 bytes after the pass in each handshake, which earlier versions pass over. Their own calls are answered as before.
