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

The first run showed that an old gateway, refused, logged nothing. The test first restarted all 16 processes in one change that was held to 10 KB/s, and waited after each for the margin, and then for the node's slices.
Three of four runs timed out there, with a restarted node that had yet to heal at that rate. Now each change takes two nodes and ends with the full margin.

| the next release | SQLite | PostgreSQL | the refusals, and a rebuild |
| --- | --- | --- | --- |
| posed | passed | passed | passed |
| built, with a new field in 206 structs and a new table | passed | passed | passed |

That is one run of each, at a load average of 100 to 600. The judge allowed no request to be refused or cut, even once. A roll goes forwards and back during changes, half way forwards, through a change with a dead leaver, and on to the finish.
The made-up release leaves its fields at their defaults, and doesn't grow the structs of the HTTP API, or those that the other crates define.

## An independent test

| found, with a posed next release | fix | left |
| --- | --- | --- |
| `--finish` passed while an old gateway that had just started was ready. Its announcement waited up to 2 s in a coordinator's memory | an older gateway's first is written at once | the half second before it announces itself |
| a newer coordinator on an empty database made a cluster of its own version, and refused the old nodes in the handshake. So it never learned that the ledger was the wrong one, and nothing guarded the first advance | a cluster with no committee takes calls from older programs | only the newer program rebuilds into that database |

**The roll's timeouts came from its 10 KB/s.** In a change held to that, a restarted node had the margin back after 0.6 s if it had missed nothing, 8.5 s for 42 KB, and 21 s for 167 KB, with either program.
One that was also a successor took over 50 s for 42 KB. By reading, that is because the rate is spent in the order asked, and one sliver of its handoff took a minute.

## Pins

| option | verdict |
| --- | --- |
| a value of each type, written by hand | not built: there are over 200 structs, and a new variant would be in no value |
| `serde-reflection` | not tried: it knows a type by its bare name, and so takes only one `Result` or `Update` |
| **a deserializer that makes values up, and notes what it is asked for** | chosen. It reaches every field and variant, and its lines show in a diff what has moved |

Bytes alone would say only that something has changed. With the layout, a line that has gone is a break, and so are pinned bytes that can no longer be read, which is how a missing default shows.
Formats that serde sees only as bytes, such as slivers, frames and sets of stripes, are left to their own tests and to the [stored clusters](upgrade.md).

**Not covered.** Nothing checks that a release keeps the rule, and uses nothing new too early. Restarting a `ledger` machine's unit restarts its PostgreSQL too, which stalls uploads as any switchover does.

## An older program in release 0.2

`--finish` is refused while any process that runs, or any node that holds shards, has last started with an older program. Start a dead node with the new one, or let a change replace it. A gateway counts from about half a second after its start.
Over HTTP the two commands are `GET /v1/upgrade`, and `POST /v1/upgrade/finish` with `{"version": 12}`.

It changes nothing, and says `the cluster needs version 12, and the program knows only up to 11; upgrade it`. Install the new program, and start it on the same data.

| process | what it does |
| --- | --- |
| a coordinator, `ledger rebuild` | ends. A coordinator that was frozen through the finish answers no more calls |
| a node | ends, or waits to join if it was down through the finish |
| a gateway | fails `/readyz` |
