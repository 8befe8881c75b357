# sign-on-2: a transfer outlives a session that a new client has ended

Security. **Fixed. Found by** an independent test of sign-on.

**How it shows.** An admin sets another client of the same issuer. A session's new requests get 401, but an upload that it had begun gets 200 four seconds later, and replaces a master.

**The promise.** [Sign-on](../../docs/sign-on.md): another client ends every session, and a session's transfers end with it.

**Cause.** `Client::end_of` and the ledger ask only whether the person is shut out. The issuer's revision is replaced in one step, so nobody ever is.
By reading, the same goes for a ban and `--let-in` that reach a gateway in one view.

**Fix.** A request notes the two revisions that its session rests on, and ends once either is revoked.

**Tests.** `test_another_client_ends_a_sessions_transfers`, and [the script](../../tests/regression/security/a-transfer-outlives-a-session-that-a-new-client-has-ended.py).
