# sexton-3: repeated uploads of small files shut out a gateway's reads

Hang. **Fixed. Found by** an independent test of the fix of [herald-1](herald-1.md), which caused it.

**How it shows.** Every disk takes 30 ms for a read, and 256 clients upload small files that the cluster has. After about a thousand, every read and upload through that gateway gets 503, since "too few nodes" answer. That goes on for over a minute after the last upload. No node has a fault. Six times as many new files do no harm.

**The promise.** [Promise 16](../../docs/guarantees.md#running-it): reads keep a share of the capacity.

**Cause.** `Client::audit` gives up on a `Check` after 5 s, and the upload goes on. The node still finishes the call, and nothing bounds how many it has. It takes only 1,024 at a time from one link, which is also that of downloads and marks.

**Fix.** A gateway has at most eight such calls at a node, and each keeps its place until the node answers.

**Cost.** One that gets no place within 5 s counts as silent, so a flood of repeated uploads replaces more blobs.

**Test.** [The script](../../tests/regression/disks/repeated-uploads-to-hard-disks-shut-out-reads.py).
