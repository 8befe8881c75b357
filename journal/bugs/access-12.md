# access-12: the end of a password could be quoted in an error

**Found by** an independent test of access.

**How it showed.** A password in the ledger's URL that isn't percent-encoded had `&sslmode=` in it. What followed was in the log, as an unknown mode.

**Cause.** The driver's error quotes the value.

**Fix.** An error in the URL's parameters names the ones that can be wrong, and no value.

**Test.** `no_error_quotes_the_end_of_a_password`.

**Cost.** None. What follows `&host=`, `&user=` or `&dbname=` is still taken for that, and may be shown as that.
