# rights-5: a revoked link still overwrites or deletes a master

Security. **Fixed.** An independent test found it in 0.3.0.

**How it showed.** Uploads wait at a gateway that reaches the nodes but no coordinator. An admin revokes their link, forbids the token's links, or takes their network away. When the cut ends, 21 s later, each overwrites its master. `token revoke` does stop them.
A gateway that was paused also obeys links that were revoked 8 s before they were sent: 13 of 16 deleted their masters. Tokens that had just expired passed too. Promise 24 makes taking a right away as final as a revocation.

**Cause.** Only gateways check a request's link, network and expiry, at its start and while its body flows. The ledger checks the token and its scopes alone (coordinator/src/idempotency.rs), and an edit doesn't carry its link.

**Fix.** An edit carries its `Credentials`: the link, and the session's end and grounds. `Txn::check_requester` checks them, the token's networks and its expiry, by the function that the gateway admits a request with. Every edit passes it, and so does `epoch advance`. [The decision](../credentials-in-the-ledger.md) has the options, and what is left.

**Cost.** Three bytes in an edit's message, and about 100 more for a person with a link. An upload whose token or session runs out while it waits for the ledger is now refused.

**Test.** `the_ledger_refuses_just_the_edits_whose_credentials_have_ended` tries six kinds of credential against twelve changes, with ten edits. Two scripts show it on real processes: [with a gateway that is cut off](../../tests/regression/security/a-revoked-link-overwrites-a-master-later.py), and [with one that was paused](../../tests/regression/security/a-revoked-link-deletes-a-master-through-a-gateway-that-was-paused.py).
