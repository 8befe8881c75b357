# Sign-on

**The problem.** 3,000 editors each had a pasted secret, with no second factor, and a studio's audit asks for personal logins.

## Sessions are not stored

| option | |
| --- | --- |
| a token for each sign-in, which expires with its revocation | each sign-in rewrites the list of tokens and sends it to every gateway, about once a second on a morning. A name would have several tokens, which `replay_grant` and the holds rule out. Revocations that expire look like ones that the ledger has lost |
| nothing stored, with the groups inside the token | the ledger checks every edit against its own list, an S3 key has no room for groups, and a move would miss the sessions that are running |
| **one entry for each person, and sessions under a MAC** | a sign-in writes only if the person is new or their groups have changed |

A session is the beginning of the person's hash, its end, and a MAC by the join secret. The MAC also covers two [revisions](rights.md): the person's *admission*, and the issuer's. Its S3 key is made the same way.
So everything behind the gateway sees one token for each person. Holds, events, unfinished uploads, quotas, retries and the share of an overloaded gateway needed no change. One session can't be ended alone.

**A ban revokes the admission.** The first design revoked the grant's revision. But a sign-in with fewer groups replaces that, so a second copy of the ledger could have undone the ban. Nothing but `--let-in` replaces an admission.
A ban is a plain revocation, so it works with the nodes down, and reaches a gateway that is cut off. After a gap in the record a person stays with no groups, where a token is dropped, or whoever had been banned could sign in as new.

**An old proof doesn't undo a move.** An ID token is good for some minutes or an hour, so each person has the date of the proof that last changed them.

**Names.** Many issuers let people choose theirs. A new person gets it only if no token has it, and no hold, usage or quota is left under it. It never changes afterwards. Somebody with none of the cluster's groups gets no entry.

## The issuer

It is a setting of the cluster, and not of each gateway, so that a change can end every session as a revocation. The client is public, and so the ledger has no secret of the issuer's. An admin can thus have gateways fetch from any HTTPS address, or from their own loopback.
No redirect is followed, and answers are bounded. Keys are cached for five minutes, and fetched again for an unknown signature, at most once a second.

The gateway trades the code, since the pages may load nothing from elsewhere. The client keeps the verifier and the nonce, so any gateway can finish. `login` uses the same two calls, and takes a pasted address in the place of a flow for devices.

**Tests** start Glewlwyd, which is ready in about a second and takes a few MB. Its package's installer fails without a database set up for it, so it is only unpacked. Keycloak was not tried.

**Not built:** an issuer that insists on a client's secret, groups that only its `userinfo` gives, refresh tokens, logging out at the issuer, and forgetting a person. The list of tokens has room for about 25,000.

## How to go on

This is item 2 of issue 89. It has not landed. [Rights](rights.md) and [usage](usage.md) are items 1 and 3.

These passed once each, before the branch took in encryption: `sign_on::`, `openapi::`, the table in `privileges.py`, `a_commands_retry_gets_its_first_answer`, `so_it_does_with_groups_and_edits_of_tokens`,
and one cluster of the last release, which refuses `sign-on` until its upgrade is finished. Since then only `sign_on::` and its unit tests have run. Before it lands:

1. Rebase, and run `scripts/pin` again. **If version 13 has been released by then, all of this needs version 14:** `Access`, `Grant`, `TokenChange` and `Outcome` have grown, and the guards are `require_upgrade` and `require_version_13`.
2. Run `scripts/install-test-tools`, whose lines for Glewlwyd have only been done by hand, and then the whole suite.
3. Run `cargo deny check`. `openidconnect` brings about 70 crates, among them `rsa`. Their licences are allowed, but nobody has looked up their advisories. Only public keys are used.
4. Try what has no test: a session through a failover, catching up, a snapshot and a change of the join secret; a ban at a gateway that is cut off; a person's versions and locks; a page whose session ends in an upload; 3,000 people who sign in within minutes; and a second make of issuer.

Items 4 to 8 are not begun: who fetched it, rules that expire current objects, search and ZIP on the editors' page, triggers and deliveries, and the mirror of all buckets, groups and quotas.
