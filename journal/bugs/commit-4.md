# commit-4: a scoped token read nothing while the ledger was down

**Found by** an independent test of the order of edits.

**How it showed.** It got 503 for a blob that it had just read.

**Cause.** Each request asked the ledger whether the blob was in scope.

| option | outcome |
| --- | --- |
| remember the ledger's answers | tried, and undone. A token read what had left its scope: [standby-1](standby-1.md) |
| remember them briefly | a removal may have been confirmed just before the outage |
| use one only if the nodes' marks haven't moved since | sound, but every upload moves them |
| read the record of edits from the nodes | sound, but each would search a month's rows |
| **the nodes remember the last removals** | chosen |

**Fix.** No edit is confirmed until over 2f of the mark replicas have its row. Each now [notes](../../crates/protocol/src/removals.rs) the blobs that those rows take a name or a hold from, the last 16,384. A [gateway](../../crates/client/src/scopes.rs) remembers each yes of the ledger's, by token and blob, with a commit from before it. In an outage it asks the replicas after the request has come, and serves it only if all but 2f know of no removal. A node doesn't count if it has started since that commit, has forgotten later rows, or knows a later epoch.

**What is left.** In doubt the answer is still 503: for a blob that has lately lost any name or hold, or that this token hasn't asked this gateway about since the last switch, or since the nodes restarted. A removal that nobody was told of, such as a lifecycle rule's, counts only once a node has copied its row.

**Tests.** `a_scoped_token_reads_just_what_is_still_in_its_scope`, `a_node_that_may_have_missed_a_removal_shows_nothing`.

**Cost.** A mark replica decodes the rows that come with a mark, which is on an upload's path, and keeps up to 640 KB. In an outage a scoped read waits 100 ms for a shared round. It works from `upgrade --finish`.
