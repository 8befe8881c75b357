# hung-silent: a node whose flash disk hangs is shown as `silent`

**The check was wrong, and nothing was changed. Found by** the [check of the promises](../promise-checks.md), as N1 in `sick-nodes-flash`, seed 70117.

**How it showed.** The check makes a disk hang by delaying all the node's reads and writes for ten minutes, with `strace`. `status` said `silent`, and not `read_errors`. The node still counted against f, and was replaced.

**Cause.** A debugger found a thread of the runtime in `Store::read_cached`. A node answers small reads from the page cache [on that thread](../../crates/node/src/cached_reads.rs), with a call that the kernel never lets wait for a disk: `preadv2` with `RWF_NOWAIT`, or `pread` on tmpfs.
The check delays those too, so the node really was silent. A node with a hard disk makes no such read, which is why only flash showed it.

| the node's data | what was delayed | N1, in one run each of 38fdf67a |
| --- | --- | --- |
| tmpfs | every read and write | broken |
| tmpfs | all but `preadv2` | broken. Our first guess had forgotten that tmpfs takes `pread` |
| a disk | all but `preadv2` | held |

**Left.** A file system that does block such a read for good silences its node, and `status` then says so truly. To hand these reads to a standby thread would cost each two more system calls, for a better word in `status`.
