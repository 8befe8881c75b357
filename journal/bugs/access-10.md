# access-10: a password in the ledger's URL can reach the log (open)

**Found by** an independent test of access and overload.

**It takes.** An operator's slip, with one of a few kinds of password. docs/ledger.md expects some to go unencoded.

**Trigger.** In `coordinator.toml`, a password that isn't percent-encoded and has `?` after an `@` or after only digits, or has `&` and is given as `?password=`. Or libpq's `sslpassword=`, correctly encoded.

**Seen.** At the default level, at each try to connect: `WARN sqlx_postgres::options::parse: ignoring unrecognized connect parameter key=Hunter2xyz@127.0.0.1/shardtide`. That is the rest of the password, or all of `sslpassword`.

**Cause.** ledger/src/database.rs, `connect_to`, hands the URL to sqlx, which logs each parameter that it doesn't know, with its value. shardtide/src/roles/log.rs silences only `s3s`.

**The same mistake.** Sqlx may also log a malformed line of `.pgpass`. That wasn't tried.

**Why it is open.** No fix has been tried yet. Suggested, from reading: silence `sqlx_postgres::options` as `s3s` is, and refuse a URL with an unknown parameter without quoting it.

**Test.** `scripts/repros access-10` runs [its script](../../repros/access/a-password-in-the-ledgers-url-can-reach-the-log.py), which is expected to show the bug.
