# specs-3: `sslrootcert` didn't shut out other authorities

**Found by** an independent test against the specifications.

**How it showed.** A coordinator gave its password to a server that another authority in the machine's store had certified. `psql` refused it.

**Cause.** sqlx adds the file to the machine's authorities, or to those of the crate `webpki-roots`. None of its features has neither, and it takes no TLS configuration of ours.

**Fix.** sqlx is built with `webpki-roots`, which the workspace replaces with an [empty list](../../crates/ledger/no-roots/lib.rs). If neither the URL nor `PGSSLROOTCERT` names a file, the machine's authorities are [copied to one](cellar-2.md).

| option | why not |
| --- | --- |
| set `SSL_CERT_FILE` in the process | it is unsafe once there are threads, and applies to its other connections too |
| check the certificate on a connection of our own first | the next connection may reach another server |
| check a named authority under `sslmode=require` too, as libpq does | tried, and undone: [vote-6](vote-6.md) |
| keep a changed copy of `sqlx-core` | a whole crate to maintain, for one line |

**Test.** `the_machines_authorities_count_only_if_no_other_is_named`.

**Cost.** A later dependency that uses `webpki-roots` would trust nobody.
