# cellar-2: one malformed certificate in the machine's bundle keeps a coordinator from its ledger

Promise. **Found by** an independent test of the operator's tools.

**How it shows.** The ledger's URL has `sslmode=verify-full` and no `sslrootcert`. The bundle in `SSL_CERT_FILE` has its authority, and another certificate that is cut short. Release 0.2.0 warns, and connects. This program doesn't, and logs "invalid peer certificate: BadEncoding", which points at the server's sound certificate.

**The promise.** [ledger.md](../../docs/ledger.md#failover): the authorities in the machine's bundle can vouch for a server. Also the [upgrade with no stop](../../docs/upgrading.md#with-no-stop).

**Cause.** Since [specs-3](specs-3.md), `choose_authorities` gives the bundle to the driver as `sslrootcert`. The driver refuses that whole file for one certificate that it can't parse.

**Fix.** None yet. Until then, name the authority in `sslrootcert`.

**Test.** [The script](../../tests/regression/deploying/one-malformed-certificate-in-the-machines-bundle-keeps-a-coordinator-from-its-ledger.py).
