# access-4: a read token can keep its own revocation out of a gateway (open)

**Found by** an independent test of access and overload.

**It takes.** A read token, and idle connections. No fault.

**Trigger.** Open connections, each with one `GET /v1/whoami`, until the gateway takes no more. Run `token revoke`.

**Seen.** The token gets 14,095 connections. `token revoke` exits with 75, `/healthz` has no answer, and the token goes on reading over what it has. The same can be done to each gateway, and `token revoke` has no `--secret-file` to go round them, so the operator has to start another gateway or filter in the network.

**Cause.** gateway/src/server.rs, `Server::accept`. There is one semaphore of `CONNECTIONS + Admission::MOST` slots, and nothing bounds the authenticated connections at `CONNECTIONS`. So they also take the 4,096 places in which a newcomer could show its token. The promised bound on memory is passed by 41% in the same way.

**The same mistake.** One presigned link took 14,095 connections on the S3 port. That leaves the API's port one connection at a time.

**Why it is open.** No fix has been tried yet. Suggested, from reading: beyond 10,000, answer a connection's request and then close it, or close the longest idle one of the token that has most. Let `token revoke` take `--secret-file`.

**Test.** `scripts/repros access-4` runs [its script](../../repros/access/a-read-token-keeps-its-own-revocation-out.py), which is expected to show the bug.
