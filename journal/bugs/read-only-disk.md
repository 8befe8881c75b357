# read-only-disk: a node didn't start on a disk that had gone read-only

**Found by** an independent test of disks, as a [lead](leads.md).

**Seen.** The node exited with "Read-only file system". A running node goes on serving from such a disk, but after a restart its sound slivers could be neither read nor handed over.

**Cause.** The store opened every file for writing, and a start syncs what it reads.

**Fix.** On a read-only file system a file is opened for reading, and again at its first write. A sync that is refused for that reason is no failure if this run can have written nothing.
So the node joins as one with `write_errors`: it serves, counts against f and is replaced. If the disk becomes writable, it recovers with no restart.

**Test.** `scripts/repros read-only-disk`, which `scripts/test` runs.

**Cost.** None.
