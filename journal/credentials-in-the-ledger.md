# The ledger checks all of an edit's credentials

**The problem.** The ledger checked an edit's token and scopes. Its link, network, session and expiry were checked only by its gateway, in a view that may be old, and not at all once the body had come. An edit can wait 30 minutes for the ledger. So a revoked link overwrote a master 21 s later, and 13 of 16 deleted theirs through a gateway that had been paused ([rights-5](bugs/rights-5.md)).

| option | why not, or why |
| --- | --- |
| The gateway checks again before each try | Not built. A paused gateway has an old view, and a call that is on its way can't be recalled |
| The edit carries the revision of its token, and any change refuses it | Not built. A link's revocation changes no revision, and the loss of an unrelated folder would fail every upload |
| **The edit carries its credentials, and the ledger runs the gateway's check** | No call and no row is added. The check is in the transaction, so it has no window |

## Details that matter

- **The session's end isn't enough.** A person who is revoked and let in again has a token that stands, and an old session whose end hasn't come. So the edit has the two revisions that the session rests on.
- **Which date.** The gateway's is stale after a wait, and a coordinator that has just started may be a day fast. Expiry goes by the date at which the edit takes effect: the gateway's, moved on by no more than the wait on the ledger's clock, unless the coordinator's clock has been checked.
- **An edit that came in time keeps its answer,** since the stored answer is looked up first.
- **No new cluster version.** `Requester` is not stored. An older coordinator drops the field, and an older gateway sends none, which leaves the old bug for the length of a roll. The network and a token's expiry need no new field.

## What is left

- The scopes by which a gateway let a token reach a blob by its ID are still checked only there. The edit would have to carry the request's `needs`.
- A link's own expiry is checked as the request begins, as in S3.
- A refusal is not stored. A late copy of the edit can take effect if the right has been given back by then, as with a scope.
- [rights-9](bugs/rights-9.md), in which a dropped hold outlasts a move.
