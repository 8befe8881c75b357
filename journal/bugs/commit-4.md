# commit-4: a scoped token read nothing while the ledger was down

**Found by** an independent test of the order of edits.

**How it showed.** It got 503 for a blob that it had just read.

**Cause.** Each request asked the ledger whether the blob was in scope.

**Fix.** A gateway remembers the answer by the blob, the token's name and its scopes. It uses that only for a read, while the ledger is away.

**Test.** `scripts/repros commit-4`.

**Cost.** Up to 20 MB. During an outage a token can read what has left its scope since it last read it there.
