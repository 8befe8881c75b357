# Whatever an answer promises is in the record

## The problem

`Txn::apply` was "the one path" only by habit. The keys, maintenance, a put that keeps its object and the end of a grace all went round it, and a replay judged takedowns anew.
Each passed every test but a restore. Independent tests of 0.3.0 found eight such bugs, two of which could cost the whole archive.

The rule is that an answer's promise is an outcome in a row, and that a replay copies it. The test that was to guard this listed what must *not* differ after a rebuild, so new state escaped it.
[Its successor](../crates/recovery/tests/rebuild/edits/whole.rs) reads the schema, dumps every table, and lists what *may* differ.

## The choices

These were weighed on paper, and only the chosen ones were built. None is in an upload's path, but for one prefetched read in a completion, so no speeds were measured.

| what | chosen | not chosen, and why |
| --- | --- | --- |
| [the keys](bugs/crypt-3.md) | The command checks the marks, has the ring stored, has that commit attested, and prints | The ring as an outcome: rows are encrypted by the keys, and a replayed ring may open only to a discarded secret. A mark with `StoreKeys`: the nodes would have a stale ring before the check. Attesting "whatever the ledger has": the next call may reach another copy, so the answer names its commit |
| [a put that keeps its object](bugs/rights-1.md) | A new outcome, `Renewed` | A new version: a token that may only add would fill a bucket with them, and the date would make a sync copy the file again. `Named` with the same version needs no new cluster version, but a merge takes an unconfirmed one back by removing that version |
| [a takedown](bugs/r3-restore-3.md) | Record the drop of everybody's holds only if it is one | A flag in the outcome: the row had each holder's drop already |
| [the end of a grace](bugs/r3-restore-1.md) | An outcome for each version and hold | Deleting a purged blob's hidden versions: `versions` has no index by blob, and a version whose blob has another name would still count. One mark for all that is older: a replay gives every version a new time |
| [maintenance](bugs/r3-restore-6.md) | An outcome with a date, kept in a document, which the rebuild's last transaction reads | Collecting it beside the settings: scan and catch-up would each need code, and a snapshot would lack it. The ledger's time: two hours would last as long as the backup is old |
| [rot to follow up](bugs/r3-disks-5.md) | Read everything after a catch-up | A row for each finding: a node drops its report before the nodes have that row, and overdue readings would need rows too. Nodes that report again: a restart forgets. Either would be cheaper for an archive that catches up often |
| [lost revocations](bugs/r3-history-7.md) | Forget them once the ledger passes the check | Repeating them: it takes a new call, and a gateway can't tell a link's hash from a revision's. The command has failed, so either outcome is right if all gateways agree |

## Wrong guesses

- That a takedown would hold once `(rebuilt)` no longer ended it. The lookup also wanted the blob to be in its grace, and the replay that holds every blob never applied the takedown.
- That `VersionForgotten` needed only the version. A covered version can be forgotten, and hidden again when it is removed. A replay over a later backup would then have dropped the second hiding, within its grace.
- That forgetting in a replay was harmless to `undelete`. It had used the leftover rows of purged blobs to tell how far back it can reach.
- That the cached check for unknown tokens would do for forgetting revocations. Its result may be from a second before the ledger went back.

## Left

A deleted bucket whose grace has ended gets a new one in a replay. Notes that only order requests are still outside the record.
