# rights-5: a revoked link still overwrites or deletes a master

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** Uploads wait at a gateway that reaches the nodes but no coordinator. An admin revokes their link, forbids the token's links, or takes their network away. When the cut ends, 21 s later, each overwrites its master. `token revoke` does stop them.
A gateway that was paused also obeys links that were revoked 8 s before they were sent: 13 of 16 deleted their masters. Tokens that had just expired passed too. Promise 24 makes taking a right away as final as a revocation.

**Cause.** Only gateways check a request's link, network and expiry, at its start and while its body flows. The ledger checks the token and its scopes alone (coordinator/src/idempotency.rs), and an edit doesn't carry its link.

**A fix, untried.** Put the link, the network and the session's end into `Requester`, and have `Guard` check them in the transaction.

**Test.** [A script](../../tests/regression/security/a-revoked-link-overwrites-a-master-later.py), which is expected to show it. [Another](../../tests/regression/security/a-revoked-link-deletes-a-master-through-a-gateway-that-was-paused.py), which CI leaves out, since it is a race.
