# recovery-6g: a condition can be judged by a ledger that went back after the nodes were heard (open)

**Seen.** By reading, and then in a test of the rebuild. A conditional put or deletion has had [its round](recovery-6d.md). Before it is committed, another put to that name is confirmed, and the ledger goes back unannounced and loses it.
The condition then holds, and the edit is committed. It gets 503, but after the rebuild it stands in the place of the confirmed put. The bytes of both are kept, under the hold `(rebuilt)`.

It takes two editors of one name, and a confirmation and a rollback that no coordinator notices, all while one call is on its way. That is milliseconds, unless the call is held up.
By reading, a second copy of the ledger that confirms the put in that time does the same.

**Cause.** A rebuild replays what an edit did, and not its condition.

**Test.** `a_condition_that_only_a_loss_made_true_replaces_no_confirmed_put` is expected to fail.

## What was tried

Call the first put P and the conditional edit C. In the *mirror case* P is conditional too and was never confirmed, and C was. Then C must stand.
In both designs a conditional edit's row has the blob that it replaced, in a field that old rows may lack. Both were written as prototypes, tested against the rebuild on SQLite, and taken out.

1. The replay skips C if a replayed row has given the name another value.
2. It does so only if no node has C's row, and takes the edit out of that row. No node gets the row until the nodes have been heard after its commit: a gateway hears them before it sends the row, and a holder can't fetch it while it is unsaved.
   The gateway's part, and the coordinator's marking of rows, were written but never run.

| the test | now | 1 | 2 |
| --- | --- | --- | --- |
| P was confirmed, and only the ledger has C | fails | passes | passes |
| the same, after a holder has fetched from the ledger | fails | passes | passes |
| the same, after a second rebuild from the backup | fails | passes | passes |
| P was confirmed, and a node has C (the test above) | fails | passes | **fails** |
| the mirror case | passes | **fails** | passes |
| after a rebuild, holders can fetch a confirmed conditional edit | passes | passes | **fails** |

The first undoes a confirmed edit, which is no better than the bug.

The second keeps C from the nodes after a rollback, by reading. It doesn't if two copies of the ledger run at once, since the other can confirm P between that hearing and the storing of C.
And a rebuild counts its last rows as unsaved, so confirmed ones were withheld from new holders, whose predecessors a change then releases. That could be mended, but it was not safe to change what a change waits for without long fault runs.

## No change to the rows or the replay alone can fix it

Let the marks of P and C go to sets of nodes that don't meet, as they may with 4f + 2 shards. In one run P is stored and confirmed, the ledger goes back, and C is stored and gets 503.
In another P's messages are held up, the ledger goes back, C is stored and confirmed, and then they arrive. In both the ledger is then lost, and the same backup is restored.
Hearing the nodes writes nothing, so every disk has the same bytes in both runs. A rebuild gives both the same result, and in one of them that is wrong.

The test above can't tell those runs apart either. So a fix must replace it with one that goes through a gateway, and test the mirror case too.

That doesn't show that no fix is possible. A gateway could store on a quorum that a conditional edit has passed its hearing, before it answers, and the replay could judge only those that lack such a note.
That takes a new kind of record on the nodes, and another synced round for each conditional edit. It was not built.
