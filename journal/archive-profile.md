# The archive profile

The default grid stores 1.63 bytes for each, so 40 PB on disks of 30 TB, 75% full, needs 2,910 of them. Ceph's 8+3 stores 1.38. Two things make up our figure: the code,
n/(n − 2f), and the parity of the columns and rows.

| by arithmetic | bytes for each | failure domains to survive losing one | slivers read for a lone loss |
| --- | --- | --- | --- |
| f = 100, columns of 5 (the default) | 1.628 | 10 | 4 |
| f = 100, columns of 20 | 1.371 | 10 | 19 |
| **f = 75, columns of 10** | **1.362** | 14 | 9 |
| f = 63, columns of 8 | 1.362 | 16 | 7 |

75 has room for a machine of 90 disks (36 shards) and a bad week's 30 crashes (15) together. It is a preset and not the default, since it needs 14 nodes and doubles a repair's reads.

The flags that it stands for have no default in the parser. A file's values become the parser's defaults, so with clap's `default_value_if` the profile would have beaten
a `tolerate` in the file. For the same reason the sample `coordinator.toml` no longer sets `tolerate`: it would have overridden a profile added to it.
A profile that disagrees with the ledger stops a coordinator, as the flags themselves do.

## Space

Six blobs of 900 MB through `put`, on 20 nodes in memory, by `du` of the nodes' folders, once: **1.371** for each byte with `--disk-kind flash`. The aim is 1.38.
With `--disk-kind hdd` it was **1.718**: 1.9 GB more on the 20 disks, while `status` counted the same 7.4 GB. That was not traced, but a hard disk keeps its log to write over, and the log is
about 1 GB at most, whatever the disk holds. A seventh blob, on a new cluster of that kind, came back whole. A blob of 1 KB added 544 bytes to each shard's slivers.

A later run with `hdd` had 1.365 in slivers, **1.413 in slice files,** and 160 MB of log on each disk. A file takes its space in steps of about a tenth of its size, up to 8 MB, and these had about 7 MB.
By arithmetic that is 0.6% of the archive's files of 700 MB.
That misses the aim on small disks, and was left so. Steps a quarter as large would about meet it, but a leaver's files of 100 MB [already lie in too many fragments](long-runs.md#what-a-change-still-costs).

## The storms

No storm had run with this shape, since they fixed f at n/10 and the column at 5. They now take `--shards`, `--tolerate` and `--grid-column`. As many nodes fail as before, and the fleet is resized so that those
have the same part of f: 50 nodes become 67. The limit on traffic goes by a column's other slivers, so 11 becomes 24.75. The limits on time and on new holders' traffic are as they were.

Seed 1 of each, with n = 1,000, f = 75 and columns of 10, on the code of about 42a9db69, before copies went in long runs. T is 60 to 68 s, and 86 s in the last row.

| storm | read for each byte rebuilt | received by new holders for each stored | seconds until successors were ready; the limit |
| --- | --- | --- | --- |
| handoff | 9.0 | 1.00 | 73; 102 |
| at-once | 10.4 | 1.01 | 65; 100 |
| long-extents | 10.9 | 1.02 | 71; 108 |
| in-waves | 14.8 | 1.01 | 71; 100 |
| frozen | 10.5 | 1.01 | 69; 100 |
| unreplaced | 10.4 | no new holders | 53; 113 |
| all-leave | 12.5 | 1.02 | 75; 100 |
| survivors-fail | 17.4 | 1.01 | 80; 100 |
| **stayers-down** | 10.7 | 1.02 | 77; 100 |
| thirty | 11.7 | 1.02 | 70; 101 |
| one-by-one-wide | 15.8 | 1.01 | 93; 138 |

`all-leave-in-order` (1.09), the other three `one-by-one` storms, `rolling-restart`, `wiped-successor`, `urgent-stripes` and `lying-disks` passed too. **`all-leave-slowly` failed,** which is [simulator-6c](bugs/simulator-6c.md).
`week` was stopped unfinished, at 10 GB of memory. `--failed-holder`, `--crowd`, `--rot` and `--weeks` don't take the shape.

`stayers-down` is new. A tenth of the fleet leaves, and other nodes with up to f shards are dead, so those that stay have about 825 slivers where a decode takes 850. Each stripe was decoded once, and it cost 12 s more than `at-once`.
CI has it at a fifth of the size, which takes 27 s of a core and not 64, and has `handoff` at full size, which takes 13.

## Small blobs in one extent: the first try

[Shared extents](shared-extents.md) have since taken its place.

Each blob began an extent, and each extent costs every holder of a hard disk a seek in a change. With a patch for 703fe7f5, a blob that is one stripe of under 1 MB takes the next place in its gateway's shared extent.
It is still its own stripe, with its own certificate and deletion. The store gathers such stripes until their extent is full or idle.

In its test 4,000 blobs of 1 KB lie in at most 40 extents, deleting every other one frees just half of the slivers, and a rebuilt ledger has the other 2,000.

The first version ended the extent after 256 places or ten minutes. Three things were wrong with it:

- **An open extent holds garbage back,** so a full fleet would have refused uploads for ten minutes after deletions. It now ends after 20 s. With a sidecar for each master, the archive's eight gateways still put 17 in each.
- **All its data goes to one file on each node.** On four nodes, 128 blobs of 300 KB were all that a disk had, and it had no room to heal that file. It now also ends at 32 KB for each shard, which is 33 MB at n = 1,000.
- **`status` named one lost blob of each extent.** Nodes now list the other lost stripes after those.

The seeks saved were not measured. The bound still has its 3 ms for each blob, which for the archive's sidecars stays under the time for its masters' seeks.

With all three fixes, on a2989d83, these passed: the node's 130 tests in one process, the 181 of `ledger rebuild`, and 177 of the 178 cluster tests that were run, of 499. Those include the old clusters, and the four tests that the first version failed.
The store's 218 passed on 316d4fab. **Two things failed, so it is not in 0.2.0:**

- `uploading_flat_out_adds_nothing_to_what_a_change_moves` moved 1.10 to 1.17 times the plan, where 1.1 is allowed. Side by side on a crowded machine it failed in 5 runs of 12 with the patch, and **in 1 of 12 without** (1.107).
  That was not traced. The excess was 0.85 to 1.43 MB, and the same to the byte in four failures. So it looks like something that is stored twice or left out of the plan, and not like uploads that were missed.
- Seed 16, of the first hundred. A node was wiped, the ledger was rebuilt, and the node then got its disk from before the wipe. The coordinator refuses such a disk, as it should, and the simulator's operator never emptied it.
  By its log that has nothing to do with the patch.

Reading it again found no way to lose a blob, but three costs, which flash would pay too and for no gain:

- The ledger looks stripes up by their extent, so describing one small blob reads up to 256 rows.
- A rebuild spares garbage by the extent, so one fragment keeps up to 255 neighbours' too.
- An extent has one arrangement of shards, so blobs that come together are read from the same nodes. Tests with small blobs meet fewer arrangements, too.

It might be better to share extents only in a fleet with hard disks, but gateways aren't told which kind they have.
