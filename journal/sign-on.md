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

**An old proof doesn't undo a move.** An ID token is good for some minutes or an hour, so each person has the date of the proof that last changed them. That [was not enough](bugs/sign-on-1.md).

**Names.** Many issuers let people choose theirs. A new person gets it only if no token has it, and no hold, usage or quota is left under it. It never changes afterwards. Somebody with none of the cluster's groups gets no entry.

## The issuer

It is a setting of the cluster, and not of each gateway, so that a change can end every session as a revocation. The client is public, and so the ledger has no secret of the issuer's. An admin can thus have gateways fetch from any HTTPS address, or from their own loopback.
No redirect is followed, and answers are bounded. Keys are cached for five minutes, and fetched again for an unknown signature, at most once a second.

The gateway trades the code, since the pages may load nothing from elsewhere. The client keeps the verifier and the nonce, so any gateway can finish. `login` uses the same two calls, and takes a pasted address in the place of a flow for devices.

**Tests** start Glewlwyd, which is ready in about a second and takes a few MB. Its package's installer fails without a database set up for it, so it is only unpacked. Keycloak was not tried.

**Not built:** an issuer that insists on a client's secret, groups that only its `userinfo` gives, refresh tokens, logging out at the issuer, and forgetting a person. The list of tokens has room for about 25,000.

**A trial with the AWS CLI** signed 50 editors of five projects in, moved one, capped a project, found who had read a master, and shut one out. It showed that a refusal reached AWS's tools as JSON, which they couldn't read: the tests had only ever let them in.
A second trial did the same from the manual alone, with the CLI and Chromium, and all of it worked. The manual had left out three things: the region in `~/.aws/config`, without which `aws s3 presign` makes a link that gets 403; that the CLI refuses a role's name of under 20 characters; and that an editor's group can't make the bucket. Its reads were minutes old, not a month.
Not tried: a second make of issuer, 3,000 people who sign in within minutes, and a session through a failover or a change of the join secret.

## What it brings in

`openidconnect` has no feature left to drop: with none on it still takes about 70 crates, among them `rsa`, `p256` and `serde_with`. `cargo deny check licenses advisories sources` passes, against the advisories of 1 January 2027.
