# security-3: revoking a token didn't end what it had open

**How it showed.** A thief sent requests' heads and kept the bodies back. 30 s after the revocation he finished them: a new admin's token, a grace of 0, an
overwritten master. And the holder of one link could keep every connection of a gateway, whatever was revoked.

**Cause.** A credential was checked once, at the request's head, and a connection that had once authenticated stayed so.

**Fix.** Every edit and command names its token, and the transaction that applies it refuses it if that has gone. So there is no window, whichever gateway
has it and however old its view. When a gateway's view loses a token,
the bodies of its requests and downloads fail at once, the requests get 401 or `InvalidAccessKeyId`, and 2 s later its connections are closed. A request
that doesn't authenticate ends its connection, so an expired link keeps none.

**Test.** `a_revoked_token_gets_its_old_answers_and_changes_nothing_more`, `a_connection_ends_with_the_credential_that_it_showed_last`, and
[test_revocation.py](../../crates/shardtide/tests/s3/test_revocation.py).

**Cost.** On the wire an edit has 33 bytes more, and there is a new catalog error. `epoch advance` takes one more transaction. An editor whose token is replaced has to
resume its transfers with the new one.

**An independent check** followed every call that a request can make, and found two holes. `epoch advance` was checked only before its call, which may then wait
for the nodes and for a plan: now its transaction checks too (`a_revoked_token_starts_no_change`), at the cost of 33 bytes in a command. And a batch delete that
was revoked midway got 403, though up to half of its keys had gone: now it gets 200, with an error for each key that was spared
(`a_batch_delete_that_is_refused_midway_says_which_keys_have_gone`). A gateway that can reach no coordinator still serves the token's reads.
