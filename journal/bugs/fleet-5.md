# fleet-5: a node stored another cluster's slivers as its own

**Found by** an independent test of `scripts/fleet` and local clusters.

**Seen.** Two clusters had one join secret, and a machine moved from one to the other. The first went on writing to it, and counted its acknowledgements. In the second those slivers kept the right ones out.

**Cause.** A put named no cluster.

**Fix.** It does, and a node refuses another's before it notes or acknowledges anything. So the acknowledgement's MAC needn't change.

**Test.** `a_cluster_with_the_same_secret_has_neither_its_slivers_nor_its_certificates_taken`.

**Cost.** A field in `Put`.

Other calls were [racks-4](racks-4.md).
