# One history: a rebuild drops what a stale ledger wrote

## The problem

Release 0.3.0 merged every row that any copy of the ledger had written, and skipped an edit only if the same thing had a confirmed *rival* ([two-ledgers](two-ledgers.md)).
So each kind of outcome needed its list of rivals, and each reader of the record needed the verdicts. Independent tests found fourteen holes in those lists. One paused primary, with a standby that isn't
synchronous, was enough to [lose a certified blob](bugs/forks-1.md), [undo settings](bugs/forks-9.md), or [stop the cluster for a scan](bugs/forks-4.md).

## The rule

Whatever two copies confirm lies on one chain, since each stores its mark and then collects the nodes'. A row that is *apart* from an attested row was never confirmed, and never will be. It is **dead**, and is left out
as the record is collected, before anything reads it. [`protocol::chain`](../crates/protocol/src/chain.rs) is the pure function, and the scan and the catch-up share it.

| a row that | is |
| --- | --- |
| leads up to the last attested row of its term | replayed |
| continues that chain, with no attestation | replayed: it may be a confirmed hold, or a replacement that full nodes have acted on |
| is apart from that row | dropped |
| a later rebuild has kept | replayed for good, since editors have built on it |
| a later rebuild has lacked, whose ledger has since attested | dropped |
| is from before a rebuild that needed consent, or one by 0.3.0 | left to the old merge |

Only a dead row's revocation of a token, a link or a person counts, since any copy may confirm that. It is recorded again in the new term. A revision's revocation goes with its edit.

Three things make the proof exist:

- **The first confirmation of each run is attested, twice.** The second attestation covers the first, which is a row that no stale copy has.
- **Each gateway does the same unasked:** within a second of a new run, 5 s after any confirmation, and every ten minutes. It checks the marks first, so that a stale ledger is stopped before a node has its mark.
- **A rebuild names the *tips* of what it has kept,** in one row.

## What was tried, on paper or in the model

| option | why not |
| --- | --- |
| More rivals, one for each find | It is how the holes came about. history-5 and forks-6 need a rival for an answer that changes nothing |
| Attest every hold | One more synced round for each upload by ID: about 1,500 calls for 1,256 on 1,000 nodes, by arithmetic. The model keeps every confirmed row without it |
| Keep only what is attested | Loses a confirmed hold. The model finds that at once |
| End the chain at the attestation's own row | A woken ledger commits, and then attests an older edit. The model finds the loss |
| Let the coordinator attest what the heartbeats have vouched for | No gateway and no round, but it proves nothing: a node keeps that commit only in memory, and forgets it when it restarts and joins the other copy |
| A row in `begin_run` | Every restored backup that is merely opened would fork the record, and a clone with its memory begins no run. Two attestations need no new row |
| Learn what a rebuild had from the bounds of the nodes' pages | They arrive minutes later, go when nodes are replaced, and were not signed before version 13. In the model a second rebuild then merges what the first had dropped |
| List the dropped rows, in place of the tips | It says nothing of a row that the rebuild never saw ([history-6](bugs/r3-history-6.md)) |
| Let any finished rebuild end what it lacked | A scan fences nobody, so the old ledger may go on confirming. It takes an attestation in the new term |
| Scan whenever the ledger's own rows are dead | A standby may take a put in the moment before it sees a lost mark. That would turn an ordinary failover into days of scanning. So an unattended catch-up leaves those to the old merge |
| Ignore a dead mark, with no catch-up | The node that shows it has a dead history's live sets and assignments, and a stale copy may have confirmed a revocation. The catch-up deals with both |

## The model

[`chain.rs`](../crates/protocol/tests/model/chain.rs) runs the real function. Two copies commit, check, attest and store in any order. The second is a standby that lacks a row, or a clone. Either may wake at any time, or never store its attestation, as on full disks.
Then come two rebuilds from the first backup, each with any set of the rows that no quorum has. It has 1,362,100 states, and takes ten seconds. Each of four lapses, from the table above, gives a counterexample of six steps.

It takes from the other models that two copies never both pass the check, and that a fence ends both. It has no gaps and no consent.

## A stale mark no longer needs an operator

A ledger caught up unasked only for a minute or two after its promotion. Now it also does if the mark that stopped it is below a commit that it has attested, which a restored backup's never are.
And it does if the server was ever promoted and has attested in this run, provided that it turns out to have every attested row. It costs the few seconds of a catch-up, once.

## What it costs

- An upload takes no more calls. The first confirmation of a gateway in a run takes three more rounds, unless the background has been faster.
- A busy gateway makes a check and up to three synced rounds every 5 s, and an idle one every ten minutes. That is two rows each time.
- A rebuild keeps about 100 bytes more in memory for each row that it collects.
- Every row has a byte more, for its tips. A row of holds first named its commit too, but a blob then took 600 bytes of the record, where its test allows 580. The second attestation makes that needless.
- `GET` of a certificate collects the marks. A retirement and a setting wait for an attestation. So does a revocation, for up to 2 s, though it is confirmed without one.
- If there are dead rows, the nodes' records are listed twice. Much of what is collected is a digest of every row, and this was the way that could forget none.
- While over f shards are down, a read or listing of something with an unconfirmed edit gets 503 ([history-1](bugs/r3-history-1.md)).

None of these was timed.

## What is left

- Two branches that both have no attestation are still merged: those of the last few seconds, or of a fleet with full disks. A blob's copy then gives way only to one that n − f shards have.
- So the verdicts and rivals stay, for those, for the ledger's own rows, for rebuilds with consent, and for the terms of 0.3.0.
- A dead switch or detour that has made a volume, to which slivers have gone, takes a scan.
- A rebuild from the stale copy itself takes a scan, and keeps that copy's settings and retirements, which no snapshot has.
- A dead row whose own attestation was lost beyond f is dropped, though it may have been confirmed. Such a rebuild names no tips if it knows that it lacks edits, so the next can bring it back.
