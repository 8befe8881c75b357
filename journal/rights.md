# Rights that change

**The problem.** A trial as a new user found that a second project for an editor meant revoking her token and making another, which changed her S3 key and broke her links.
A token had one role for all its scopes, a vendor's `add` token read all of its scope, an audit took an admin's token, and nothing said which tokens were unused.

## A right and a place are one question

`Grant::may(right)` and `Grant::covers(bucket, key)` used to be asked apart, in about 60 places. With two roles in one token, writing in A and reading in B would have passed both for writing in B.
Every question about a place now takes the right, so the compiler listed the places. Five of them needed another right than their handler's:

| | takes |
| --- | --- |
| a copy's source, in S3 and in the ledger | reading there, and not adding |
| a hold or a name on a blob that is not sent | reading that blob |
| whether a put may overwrite | writing that key, and not writing anywhere |
| another token's upload in parts | the same |
| `ListParts` | reading, or that the upload is the token's own |

**No scopes still means everything,** since stored tokens and `token create` say so. But nothing can arrive there by omission: a member has the role `none`, a group's scope is `*` only if it says so,
and an edit that would leave a role unscoped for the first time needs `--everything`. A token's own scopes share one role. Giving each its own would have been a second way to say what a group says.

An uploader can ask about a blob by ID within its scope, so it gets its certificate. It is shown no name. It can learn that a key is taken, as any token must that can't overwrite.

## Taking a right away

Only a revocation reached a gateway that was cut off, won in a rebuild whatever the order of two histories, and was remembered by a gateway whose ledger went back. Each has its own code, and had its own bugs.

| option | |
| --- | --- |
| send edits the same ways | three more mechanisms, and nodes would carry every grant |
| a counter for each token, below which all is revoked | one entry for each token, but two copies of the ledger give out the same numbers, and all three ways need a second kind of entry |
| **a random revision, revoked as if it were a token** | none of the three changes. It costs 40 bytes of the view for each narrowing, as revoking and making again did |

An edit that only gives keeps the revision. So when one copy of the ledger narrows and another widens, the wider grant has a revoked revision, and never takes the place of one that stands.
If a rebuild is left with a revoked revision and no successor, the token or group gives nothing until it is edited. After a gap in the record a group is dropped as a token is, since it too may have lost something there.

A gateway that hears of a revision only from nodes doesn't know what is left. It answers 503, and not 403, so that the client tries another.

**Transfers.** The first design ended all of a token's transfers with its revision. Taking one folder from a group would then cut 500 editors' uploads to other folders.
Now each request notes the rights that it has been checked for, and ends only if the new grant lacks one. A read by ID notes all of the token's scopes, since the ledger doesn't say which has matched.
It is cut by any narrowing, and the client's next range decides anew. The cache of scopes is keyed by the whole question, scopes included.

**Namesakes.** A scope shows nothing of an earlier bucket of its name. That went by when the token was made, and now by when it or any of its groups last gained something. So a wider group also hides a deleted bucket that its members could have brought back. An admin still can.

**Giving a right is not instant.** A gateway asks the ledger about a token that it doesn't know, but not before each 403, which would cost every refusal a transaction. Others than the command's own gateway hear with the next view.

## Last use

A field of the grant would send the whole list of tokens to every gateway at each use. So it is a table, which gateways write in batches every 10 s, and for one token at most every 50 s.
That takes no commit number, and no request waits for it. A rebuild has it as of its backup or snapshot.

## Version 12

A grant with a group or a revision is a new variant, which an old program refuses, and the ledger takes none before `upgrade --finish`. The table is not written until then.

**Tests.** `rights::tests` in `protocol`, `tests/s3/rights.py`, the table in `privileges.py`, `so_it_does_with_groups_and_edits_of_tokens`, and `a_gateway_that_has_no_coordinator_hears_of_a_revocation_from_the_nodes`.
