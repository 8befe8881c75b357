# one-address: asynchronous replication behind a single address isn't noticed (open)

**Found by** reading the coordinators' checks of the ledger's settings.

**How it shows.** The ledger's URL has one host, and its only standby is asynchronous. Uploads are confirmed. If that standby is promoted, it may lack their certificates, and the cluster answers 503 until the ledger is rebuilt.

**Cause.** Coordinators require a synchronous standby only if the URL names several servers.

**No fix was built.** The primary looks the same whether its standby may be promoted or serves only backups. To refuse uploads would stop every fleet of the second kind.

**Test.** `no_upload_is_confirmed_while_the_standby_behind_one_address_is_asynchronous` is expected to fail.
