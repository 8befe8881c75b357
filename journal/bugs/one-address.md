# one-address: asynchronous replication behind a single address isn't noticed

**Found by** reading the coordinators' checks of the ledger's settings.

**How it showed.** The ledger's URL has one host, and its only standby is asynchronous. Uploads are confirmed. If that standby is promoted, it may lack their certificates, and the cluster answers 503 until the ledger is rebuilt.

**Cause.** Coordinators require a synchronous standby only if the URL names several servers.

**Fix,** from version 13. The primary looks the same whether its standby may be promoted or serves only backups. To refuse uploads would stop every fleet of the second kind. So uploads are still confirmed, and a standby that is promoted without them [catches up](../catching-up.md) from the nodes by itself.

**Test.** `a_standby_that_is_promoted_without_the_last_commits_catches_up_by_itself`, whose standby is asynchronous and behind one address. It replaces a test that asked for a refusal.
