# A full disk, hung reads and a lost index

Three faults that the first release left. All runs here are single, on a machine that was busy with other work.

## A full disk

In [the outside check](independent-check.md#on-1a81059) a machine's disk filled, and seven nodes ended. Our tests had filled a node's folder,
but never the disk that its *log* was on. So we put a whole local cluster of seven nodes on one tmpfs, added seven more, and filled it.

| it filled | the release | now |
| --- | --- | --- |
| before `local add` | it failed, and left a node running that no command knew of; the coordinator ended | it fails, says why, and leaves nothing running |
| while the newcomers took their shards | of 16 processes, only the gateway was left | all stay, reads work, and the change finishes once there is room |
| after that | the same | all stay |
| and the ledger couldn't grow | the coordinator had ended by then | all stay, orders are refused, and work again once there is room |
| before the newcomers were restarted | four of the seven ended at once, with no reason given | all seven start |

**The cause was the log.** When `tracing-subscriber` can't write a line it says so with `eprintln!`, to the same file, and that panics.
So a process ended at the first line that didn't fit in its log's last block, and a full disk gives it something to say. The first run's
logs are gone, but the last row fits what it saw. Now such a line is dropped. The store, its identity and SQLite needed no change.

Three smaller faults were beside it. Reporting an error panicked in the same way, which turned exit code 1 into 101. `local` gave the last line
that the log had taken, from an earlier run, as the reason. And when it couldn't write down the pids of what it had started, it left them running; now it kills them.

## Reads that hang

A node whose syncs hang said so in its heartbeats, and counted against f. One whose reads hang didn't.

- **Count it while a download or a repair is overdue.** One line, as those watchdogs exist. But they time a whole call, with its wait for a thread,
  and a wrong guess there costs little. Here it would have the next change move a busy node's share. A disk that took 5 s over each read was counted, after 15 s.
  Nor do they see the scrub, which is all that reads an idle node.
- **Count it when no read has ended for 20 s.** Reads that the page cache serves would hide the hang. Not built.
- **Time each read of a file, and count it while one has taken 20 s.** Chosen. It takes a lock twice for each read that may block, and
  nothing for an editor's read from the cache. The heartbeat's flag is the same one.

Sharing the flag was a mistake at first. A change counts a stuck holder only if it isn't ready, which is right for a full disk. So when three of four
successors copied their shards and then hung, the change finished, and let go of the only copies that could be read.

- **Count every stuck holder in a change.** With over f shards on full disks, the change that is to relieve them could never finish. Not built.
- **A second flag.** It would change the heartbeat, the stored fleet and the state machine. Not built.
- **A node whose reads hang says that none of its slices is ready.** Chosen. Readiness is a level that a node may take back, so the rules are as they were.
  Readers also ask its keepers first. A hang that nothing has met yet still goes unseen.

## A lost index

*This is 0.1's cure. The [new store](store.md) rebuilds its index, and salvages slivers from the log.*

A lost entry was all that said where its sliver lay. So the sliver was forgotten and healed, and no removal ever led back to the old record.
But the scrub walks every record, and the reclaimer is safe to run on any. So the scrub now names records to it.

The simple rule is to name every record that has blocks which the index doesn't need. But if somebody deleted the indexes of a whole fleet,
those blocks would be the only copies, and the scrub would destroy them. So it names a record only if each sliver that would go has just been read, and
found good, in its new place. A sliver that is deleted between its loss and that scrub therefore keeps the whole record. We prefer that leak.
The new place must also still have its name: a log file that is deleted during the pass reads well for as long as we hold it open, and at first that cost the old copy.

`stored_bytes` can't be put right exactly without reading all of a slice's index while nothing changes it. A lost entry is taken to have had the slice's mean length.

Ten nodes held 400 blobs of 0.1 to 1.4 MB. One lost all of its 100 index files, and was healed by repeated `fsck` while 100 more blobs were saved and read.

| | its folder | a sound node's | its `stored_bytes` | the sound node's |
| --- | --- | --- | --- | --- |
| the release | 157,880 KiB | 97,612 KiB | 151.1 MB | 90.0 MB |
| now | 97,812 KiB | 97,792 KiB | 91.2 MB | 90.2 MB |
