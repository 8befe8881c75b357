# cellar-2: one malformed certificate in the machine's bundle keeps a coordinator from its ledger

Promise. **Found by** an independent test of the operator's tools.

**How it showed.** The ledger's URL has `sslmode=verify-full` and no `sslrootcert`. The bundle in `SSL_CERT_FILE` has its authority, and another certificate that is cut short. Release 0.2.0 warns, and connects. This program didn't, and logged "invalid peer certificate: BadEncoding", which points at the server's sound certificate.

**The promise.** [ledger.md](../../docs/ledger.md#failover): the authorities in the machine's bundle can vouch for a server. Also the [upgrade with no stop](../../docs/upgrading.md#with-no-stop).

**Cause.** Since [specs-3](specs-3.md), the bundle went to the driver as `sslrootcert`. The driver refuses that whole file for one certificate that it can't parse.

**Fix.** The machine's authorities are loaded as 0.2.0 loaded them, and the driver gets those that parse, in a file in memory. Its URL can't carry them itself. The log names the first problem, once. Those that are only in `SSL_CERT_DIR` count again too.

**Cost.** The store is read for each new connection, as in 0.2.0, and `/proc` must be mounted. Neither applies if `sslrootcert` is given, as it is in a fleet.

**Tests.** `the_machines_authorities_count_only_if_no_other_is_named`, and [the script](../../tests/regression/deploying/one-malformed-certificate-in-the-machines-bundle-keeps-a-coordinator-from-its-ledger.py).
