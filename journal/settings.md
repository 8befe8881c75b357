# Settings

## The problem

The repair rate had two sources, a coordinator's file and a command, and only the ledger knew which was newer. A rebuild or an upgrade lost that.
Five rounds of fixes grew four fields in `Fleet` and a list of 256 past rates, and each round's test found another order of events:
[third-6](bugs/third-6.md), [third-6b](bugs/third-6b.md), [third-7](bugs/third-7.md), [fifth-3](bugs/fifth-3.md), [sixth-1](bugs/sixth-1.md), and the three that stayed open,
[sixth-2](bugs/sixth-2.md), [sixth-5b](bugs/sixth-5b.md) and [seventh-2](bugs/seventh-2.md). `dead-after`, `delete-after` and `auto-epoch` could never be changed at all.

## One source

A file counts when the cluster is founded. After that only `shardtide settings` changes anything, and each change is an `Outcome` in the record of edits.
A file that disagrees gets a warning with the command that would make it true. It can't be refused, since every command makes some file disagree: that was third-6.
n, f and the code are still refused, because nothing can make them true.

Nothing here was timed. A command costs one more round of the nodes' marks, and the record one row of four settings a week.

| question | chosen | not chosen |
| --- | --- | --- |
| What does a row hold? | One setting. | All of them: a command on a ledger that has gone back would then undo the others too. |
| A rebuild with no backup has only 30 days of rows, and the file no longer helps. | The first switch records all settings, and so does a liveness update each week, and after a rebuild or an upgrade. It waits until the nodes have vouched for this run of the ledger. | The record's first row: a database that came up empty writes one too, and a rebuild into it replays that. Every switch: a fleet that never changes would have none. The nodes' memos: a second replicated store, with no order. |
| When does a rebuild apply them? | When it collects the record, as with retirements. | In the replay: its first change has been planned by then, with the wrong bound. |
| Too few nodes can store the row. | It takes effect, and the answer has a warning after 5 s, as a retirement does. | 503: an outage is when an operator needs a longer `dead-after` or another rate. |

The four old fields keep their places in `Fleet`, since the encoding knows a field by its position.

## Changing dead-after in a running cluster

Nodes get it in every heartbeat's answer, and gateways in the view. Three things did not follow by themselves.

- **Lowering it.** The heartbeat is an eighth of it, and a node that is asleep for 1 s doesn't know that 500 ms now count as death. The whole fleet would have been called dead.
  So for four of the old heartbeats, no silence counts that is shorter than those four.
- **The bound** has one dead-after in it, to notice a crash. Raising the setting adds the difference. Lowering it can't simply take that off, since a crash may have used it already.
  Never taking it off would let one slip, `1y` for `1m`, ruin the bound for good. So the change keeps the longest that any crash can have gone unnoticed, which grows no faster than the time that passes.
- **The scheduler** slept for one dead-after when no plan would do. It now wakes when a setting changes.

At first, raising it applied to present faults too, as in a cluster that was founded with the new value. An independent test killed f nodes and raised it to an hour: `status` then called them all active,
and `maintenance` let one more go. So a fault that has been found now stands until the node shows that it is well, and only its replacement is put off. Times are limited to 1,000 years, because `2 * dead_after` would otherwise panic in every coordinator, for good.

## Changing each setting in release 0.2

| name | default | what it is | when it changes |
| --- | --- | --- | --- |
| `dead-after` | `10s` | the silence after which a node counts as gone; 400 ms at least | A higher one puts off replacing a failed node, which still counts as failed. A lower one waits up to 4 s for the nodes to hear of it. A running change's bound follows it, but keeps what a crash may have cost already. |
| `delete-after` | `3d` | how long nodes keep what is deleted or handed over, in case the ledger has gone back | It applies to what is already waiting. It gets 503 unless enough nodes show that the ledger has not gone back. |
| `auto-epoch` | `7d` | how often a change starts by itself; with `never` none does, even for failures | It counts from the start of the last change, so the next may start at once. |
| `least-grace` | `7d` | the shortest grace period that a token can set | Raising it raises the grace too. [Only the join secret lowers it](../docs/undelete.md#the-least-grace). |
| `longest-lock` | `100years` | the longest [lock for compliance](../docs/versioning.md#locks) that can be set | Locks that are set stay. |
| `read-back-turns` | `1` | the changes that it takes to read everything back. More spare the disks, but [may miss rot](../docs/guarantees.md#reading-back-in-turns) | It counts from the next switch. More than f allows is refused, unless the cluster was created with `--scale-model`, which is only for timing. The change after a rebuild of the ledger reads everything. |
| `repair-rate` | `auto` | what each node may spend a second on handoff and repair | It works at once, and moves a running change's bound. |

A coordinator's flags and file count only when the cluster is founded. Later, one that disagrees gets a warning in its log.
Settings survive a [rebuild of the ledger](../docs/ledger.md). If too few nodes can store a change, it takes effect all the same, and the command warns.
Over HTTP they are `GET /v1/settings`, and `PUT /v1/settings/NAME` with `{"value": "5m"}`.
