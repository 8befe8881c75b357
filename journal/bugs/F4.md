# F4: a revoked token's holds, its access and an old secret outlasted their end

## A new token took over the holds of a revoked one with its name

**Seen.** `ada` puts a blob, and is revoked. A new token called `ada` could `rm` it.

**Cause.** A hold is kept under the token's name, and a name was free again once its token was revoked.

**Fix.** The transaction that grants a token refuses a name that has holds, unless the admin says `--take-over-holds`. A revoked token can add none, so that check can't be overtaken.
Renaming the old holds would be millions of rows under the ledger's lock.

**Test.** `a_new_token_does_not_get_the_holds_of_a_revoked_one_with_its_name`.

**Cost.** A script that replaces a token under the same name needs the flag. `GrantToken` has another field.

## A gateway with no coordinator heard of no revocation

**Cause.** Only coordinators told it. Its view can't be made to expire, since reads must outlast any outage of the ledger.

**Fix.** Nodes get the hashes of revoked tokens with their heartbeats. A gateway whose view has gone unconfirmed for 3 s asks eight nodes a second, drawn at random, and answers 401.

**What no fix can reach.** If neither the gateway nor any node that it can call has heard from a coordinator since the revocation, all that it can see is just as in an outage of the
ledger with no revocation, and in that it must serve. Such a token can still change nothing.

**Test.** `a_gateway_that_has_no_coordinator_hears_of_a_revocation_from_the_nodes`.

**Cost.** A new call, `GetRevocations`, and 8 bytes in each heartbeat. Each revocation sends every node the whole list, at 32 bytes a token.

## `verify` accepted whatever an old secret signed

**Cause.** The ledger remembers every key, so that old certificates verify. A thief's is signed with the same key, and no date in it could be believed.

**Fix.** Without `--key`, a certificate whose key is not the one in use passes only if the ledger has its blob with that size, or has deleted it. Then the size is not confirmed, and is left out.

**Test.** `verify_takes_an_old_secrets_word_only_for_what_the_ledger_bears_out`.

**Cost.** One more request, which gets 503 while too few nodes can vouch for the ledger. A ledger that was rebuilt without a backup has forgotten its deletions,
so an old secret's certificate for such a blob takes `--key`.

**An independent check** read all three fixes, and found no way round them. A coordinator that has lost the ledger confirms no view, so its gateways ask the nodes too. A node keeps its list only in memory,
so one that restarts during the outage has none to give. That breaks no promise: 6b9345b promised a revocation only to gateways that can reach a coordinator, and the promise is now for those that can reach
a node that can. Such a node has the list again with its first heartbeat.
