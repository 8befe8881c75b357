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

Six blobs of 900 MB through `put`, on 20 nodes in memory, by `du` of the nodes' folders, once: **1.371** for each byte with `--disk-kind flash`. The bar is 1.38.
