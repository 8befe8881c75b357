# access-4: a read token could keep its own revocation out of a gateway

**Found by** an independent test of access and overload.

**It takes.** A read token, and idle connections. No fault.

**Trigger.** Open connections, each with one `GET /v1/whoami`, until the gateway takes no more. Run `token revoke`.

**Seen.** The token gets 14,095 connections. `token revoke` exits with 75, `/healthz` has no answer, and the token goes on reading over what it has. The same can be done to each gateway, and `token revoke` has no `--secret-file` to go round them, so the operator has to start another gateway or filter in the network.

**Cause.** gateway/src/server.rs, `Server::accept`. There is one semaphore of `CONNECTIONS + Admission::MOST` slots, and nothing bounds the authenticated connections at `CONNECTIONS`. So they also take the 4,096 places in which a newcomer could show its token. The promised bound on memory is passed by 41% in the same way.

**Fix.** Only 10,000 connections can authenticate, or half the limit on open files. Any more stay under the limits for strangers, so a newcomer always evicts one. On those an admin gets one answer, and anybody else 503.

**Test.** `with_every_seat_taken_a_token_holds_no_place_that_a_newcomer_needs`. `scripts/repros access-4` runs the script that first showed it.

**Cost.** Editors get 503 beyond 10,000 connections, where before 14,095 were served.
