# cli-2: `put -` saved zeros, and `get -o -` printed zeros, if the temporary disk dropped writes

**Found by** an independent test of the command line.

**Seen.** Both exited with 0, with TMPDIR on XFS whose device failed at writeback.

**Cause.** `put` took the ID from what it read back from its temporary file. `get` hashed the bytes only on their way into its own.

**Fix.** `put` hashes every input as it comes in, and succeeds only with that ID. `get` checks its temporary file as it does any other ([cli-1](cli-1.md)), and hashes the bytes again as it copies them out. It syncs an output that is a file or a block device.

**Test.** `put_and_get_believe_neither_dates_nor_their_temporary_files`.

**Cost.** `get` to a stream syncs its temporary file, and reads it twice.
