# A read by name takes no turn at the lock

**The problem.** Once [read leases](read-leases.md) had made the nodes' marks cheap, a HEAD still took a transaction, and then three statements to see whether the nodes had the edit that it showed. So it waited behind uploads and passes, and on PostgreSQL for a commit and its standby. That was five round trips to the database. The floor is one.

**What the transaction proved** is that the server is the primary (rule 5). A read needs less: that the server has every edit that anybody has been told of. The marks show that, on any server that has them all.

So [one statement](../crates/ledger/src/by_name.rs), which sees one snapshot, reads:

| | why |
| --- | --- |
| the commit of the coordinator's cache | It stands for every mark that the cache has |
| each other mark | The highest alone might be of another history |
| the view's number, and whether the ledger is marked as restored | With a later view, the marks may be the wrong committee's |
| the rows that no quorum is known to have | An edit is stored on the nodes before it is shown |
| the name, its versions and its bucket | |

If any of the first three is amiss, or the cache is over 2 s old, the read takes the transaction as before, and that decides whether the ledger has gone back. `reads_without_lock` counts the others.

| option | why not |
| --- | --- |
| `read_since` around the old reads | Three round trips, and an object and its versions would be of different moments |
| a read-only transaction | Two more round trips |
| values spelled into the statement, as under the lock | The server would plan seven subqueries for every read |

Parts leave no mark, so their lists and denials keep the lock. So do listings, which read their pages without it already.

## One trip fewer for an edit

`Attest` now answers with the row that it has written, as `CommitBlob` does. That spares a put to a name a call and a transaction.

| also considered | why not |
| --- | --- |
| collect the marks in the call that tells the group | It saves nine calls of 1,550, and a trip from memory. But only the caller that made the round could use it, so there would be two paths |
| drop the attestation | It saves 227 syncs, a fifth of a lone put's time. A rebuild needs it to judge between two copies, so that takes numbered terms on every row |
| drop the last `Attest` | Only it checks the marks that the second round has met, and notes the row as saved |
