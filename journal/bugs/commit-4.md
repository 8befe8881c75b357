# commit-4: a scoped token read nothing while the ledger was down

**Open.** **Found by** an independent test of the order of edits.

**How it showed.** It got 503 for a blob that it had just read.

**Cause.** Each request asked the ledger whether the blob was in scope.

**What was tried.** A gateway remembered the ledger's answers, and used them in an outage. That let a token read what had left its scope, which is worse: [standby-1](standby-1.md). So it is undone. A safe fix would have to tell every gateway of a name's or a hold's removal before confirming it.

**Test.** `scripts/repros commit-4`, which is expected to show it.
