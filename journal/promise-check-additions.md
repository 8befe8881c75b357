# Additions to the independent check

[promise-check.patch](patches/promise-check.patch) adds 20 scenarios to [the independent check](promise-checks.md), and rules for 21 promises of 0.2.0, most of them in part. The IDs are those of the check's own list.
Apply it with `patch -p1` in a copy of the check's folder. It needs loop devices too.

| scenarios | what they do | promises | on a807bacb |
| --- | --- | --- | --- |
| `failing-syncs` | Every node's syncs fail now and then under load, and then the power is cut. The nodes return unable to heal, `fsck` reads everything, and each blob's shards are counted. | S1 | held, on flash and hard disks |
| `failing-ledger-syncs` | Syncs fail under SQLite, and later its power is cut. | S2 | **[history-3](bugs/history-3.md)** |
| `cuts-in-collection` | Six kinds of network cut, while two tokens drop and revive the same blobs and nodes delete garbage. Each token's hold must fit one order. | D1, D4 | held |
| `cuts-in-releases` | The same cuts, while five nodes take back shards whose copies they are deleting. | C12 | held |
| `grace` | Five kinds of outage outlast an overwritten master's grace. | X13 | **[history-1](bugs/history-1.md), [history-2](bugs/history-2.md)**; held if the nodes, gateways or coordinators are dead |
| `lost-answers` | Over 20 requests and commands about a lost blob. | X6 to X10, N8, D11 | held |
| `rights-to-delete` | Roles try to drop others' holds, shorten the grace or remove a hidden version. | Z3, Z4, Z10, D7, D16, D17 | held |
| `moved-files` | A node's directory is covered, or its files are replaced, under uploads. | H3, H7 | held |

Each scenario ran on one seed, on a busy machine: about 93,000 requests, 320 faults and 58 changes together. `failing-syncs` also breaks the older S6, by the known 400 for an overtaken completion.
The rule for X13 is stricter than that promise's words: it asks that `undelete` work either in an outage or after it.

## How syncs are made to fail

`strace` can skip a sync and return an error, but the pages then stay dirty, and the next sync saves them. So each disk is also an ext4 image on a tmpfs that is shrunk for a moment.
The kernel then fails one sync, calls the pages clean, and goes on showing them, as it does with a real disk. Only new blocks fail, so overwrites in place are not tested that way.

## Not covered

- Failing syncs under PostgreSQL, and on XFS.
- The cuts count as outages, so refusals and time are not judged in them.
- The self-test doctors histories for the rules on holds and on counts of shards. The other rules are observations that a scenario makes, and have no such test.
