# security-6: the ledger's password was sent in the clear

**How it showed.** With the URL of deploy/coordinator.toml, a server that declined TLS and asked for the plain password was given it.

**Cause.** No documented URL had an `sslmode`, and the driver's default lets the server choose.

**Fix.** At each connection, a password that would go to another machine makes the mode `verify-full`, and the error says so ([password.rs](../../crates/ledger/src/password.rs)).
That goes by the options as the driver reads them, with `PGPASSWORD`, `.pgpass`, `host` and `hostaddr`. Only `sslmode=disable` in the URL waives it: `require` and `verify-ca`
sound safe, and are not. deploy/ and the documents have `verify-full`. `scripts/fleet` derives an authority from the ledger's password, and verifies every server
against it, for replication too.

**Test.** `an_impostor_gets_the_password_only_if_the_url_says_so` and `only_a_password_that_would_leave_the_machine_unprotected_is_held_back`.

**Cost.** A coordinator whose ledger is on another machine, with a password and no certificate that it can verify, no longer connects until the URL says `sslmode=disable`.

**An independent check** put a server that declines TLS behind `PGPASSWORD`, a password file, `PGSSLMODE`, `PGHOST`, `host`, `hostaddr`, `sslmode=allow` and a
list of hosts, and found that it got the password only with `sslmode=disable` in the URL.
