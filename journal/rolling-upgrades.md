# Rolling upgrades

**The problem.** Every upgrade stopped the whole fleet, and there was no way back. The handshake wanted equal versions, every transaction wanted an equal count of migrations, and a migration wanted a ledger that nobody used.

**The rule.** A cluster has one version, in `Fleet`, and a program works with a range of them. It uses nothing that is newer than the cluster's. So an older coordinator that writes `Fleet` or `Access` back erases only defaults.

## Messages

Postcard has no room for a field that the reader doesn't know. None of the first three was built.

| option | verdict |
| --- | --- |
| postbag always, as before | it would give back [what postcard has gained](cost-of-a-call.md), for the sake of a few hours a year |
| fields that are marked with their version, and an encoder that knows the peer's | a call is encoded before its link has dialled, and may be sent again after the peer's restart. Serde would need the version in a thread-local |
| all speak the cluster's version | they hear of the finish at different times. A gateway that hadn't yet would get a fleet without its new fields, and keep it under the digest of the whole |
| **postcard between equal programs, and postbag between others** | chosen. Messages then grow by the same rules as records. The link recodes a call's head as it writes it, and never its body |

The cost is a second codec in the program for each message. Between equal programs it is one comparison a call. The speed of a mixed fleet has not been measured.

## The ledger

A migration that only adds tables takes no lock that a coordinator needs, and older ones go on. A new column would break their `INSERT … VALUES`, and an index on a table of theirs would lock them out, so a test allows neither.
The version also has a document of its own, since an older program may be unable to decode the fleet that would tell it. A coordinator checks it whenever the view has changed, under the lock.

## The finish

| question | answer | instead of |
| --- | --- | --- |
| who knows a node's version? | its `Member`, written by the join. The finish and the join are both transactions, so neither can slip past the other | the coordinators' directory, which is in memory, up to 40 s old, and lacks dead nodes |
| do dead nodes hold it up? | only while they hold shards | all: among 2,000 some are always dead. None: a finish during a partition would lock out over f |
| what stops a node that is started old later? | its memo, before the store reads anything else. If it was down through the finish, the handshake | |
| what if the ledger is lost? | the memos and the rows of the record of edits have the version, and a rebuild takes the highest | the program's own, which would finish an upgrade unasked |

A server refuses by the caller's program, and not by what the caller believes of the cluster. Otherwise nodes could not call a ledger that had been restored to before the finish, and so reveal that.

## Tests

CI has no time for a second build. There the program poses as the next version, by `SHARDTIDE_TEST_AS_NEXT_VERSION`. That tries the handshake, postbag for every call that is made, a migration under load, the finish and the refusals, but its structs are the same.
`wire`'s tests have two that differ. [`scripts/rolling-trial`](../scripts/rolling-trial) runs the same cluster tests with a true second build, which it makes by adding a field to every struct, and letting the compiler say where that is missing. A patch would have rotted with each change.

The first run showed that an old gateway, refused, logged nothing. It also showed a mistake in the test, which waited for the margin after each restart: a successor that restarts counts against it until it has healed.

**Not covered.** Nothing checks that a release keeps the rule, and uses nothing new too early. Restarting a `ledger` machine's unit restarts its PostgreSQL too, which stalls uploads as any switchover does.
