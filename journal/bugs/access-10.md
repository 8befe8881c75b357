# access-10: a password in the ledger's URL could reach the log

**Found by** an independent test of access and overload.

**It takes.** An operator's slip, with one of a few kinds of password. docs/ledger.md expects some to go unencoded.

**Trigger.** In `coordinator.toml`, a password that isn't percent-encoded and has `?` after an `@` or after only digits, or has `&` and is given as `?password=`. Or libpq's `sslpassword=`, correctly encoded.

**Seen.** At the default level, at each try to connect: `WARN sqlx_postgres::options::parse: ignoring unrecognized connect parameter key=Hunter2xyz@127.0.0.1/shardtide`. That is the rest of the password, or all of `sslpassword`.

**Cause.** ledger/src/database.rs, `connect_to`, hands the URL to sqlx, which logs each parameter that it doesn't know, with its value. shardtide/src/roles/log.rs silences only `s3s`.

**Fix.** The driver is shown only the parameters that it knows. Any other gets a warning that doesn't quote it. The driver's line about a malformed `.pgpass` is dropped too.

**Test.** `the_driver_is_shown_no_parameter_that_it_would_log`. `scripts/repros access-10` runs the script that first showed it.

**Cost.** None.
