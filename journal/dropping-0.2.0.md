# Dropping the bridge to 0.2.0

**The problem.** 8a78b3d5 could run beside 0.2.0. That took 21 checks of the cluster's version, a narrow set of mark replicas, and fallbacks in the command line and the page.
Each was a second behaviour, which no test in CI ran against the real 0.2.0, and four known issues were only there: [audit-3](bugs/audit-3.md), halves of [merge-3](bugs/merge-3.md) and [herald-4](bugs/herald-4.md), and a mirror's missing fence.

**Decision.** The oldest version is 12. A fleet rolls only from 8a78b3d5 after its `upgrade --finish`. Every older ledger still opens if the whole fleet stops.

## What an older ledger still needs

[`raise.rs`](../crates/ledger/src/raise.rs) has it all, in the first transaction of a coordinator.

| step | why it is as it is |
| --- | --- |
| widen the narrow sets | Also at version 12: 8a78b3d5 did that in the pass after the finish, so a backup may have 12 and a narrow set. The model check keeps the histories that end in a widening |
| ask for a least grace | It can't be adopted at once. A restored backup would put it in the place of a later setting, so it waits for the nodes. The version used to say that it was owed, and now a document does |
| note what has been forgotten ([echo-2](bugs/echo-2.md)) | By the ledger's time before this start. The present time was the first idea, but the stop itself would then put kept versions out of reach of `undelete --since` |

A rebuild raises the version itself, before it replays. Leaving that to the next coordinator would have been less code, but 0.2.0 could then have opened what this program wrote.

The readers of old rows stay. Their tests used to get such rows by running at version 11, and now ask a transaction to leave the effects out.

## What guards stored data

No stored cluster had version 12, so four of 8a78b3d5 were added first. They also have hidden versions of each kind, a deleted bucket, a token with a longest lock, and uploads that are finished before and after `upgrade --finish`.
Each is checked as it is, after the finish, after a change with a dead node, and after three rebuilds: from its backup, from the nodes alone, and from its backup after the finish, which replays rows of both versions.

`scripts/rolling-trial --from` runs the judged roll with the last release as the older program. From 8a78b3d5 it passed on both ledgers: forwards, back and forwards again under load, each in mid-change, and then the finish, with no failed request.
`scripts/upgrade-trial` passed from it too. The roll of packaged machines, in tests/regression/upgrading, has not been run from it.

## Tests that went

Those of running beside 0.2.0: five of the narrow set in `protocol`, six of the model check, one of the finish's wait for a late gateway, one of the mirror, and eight scripts. 8a78b3d5 has them.
