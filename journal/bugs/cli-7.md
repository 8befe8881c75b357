# cli-7: `put` exited with 0 for a file that changed without getting a new date

**Found by** an independent test of the command line.

**Seen.** A header was finished through a memory mapping during `put`. So it was with a plain write, on a file system that dates to the second.

**Cause.** The last look went by size and dates alone.

**Fix.** It hashes every file and block device again, whatever its dates. No age makes a date safe: a mapped page on tmpfs stays dirty for ever.
What no program can see without a lock is a write that changes no date and lands behind that last reading.

**Test.** `put_and_get_believe_neither_dates_nor_their_temporary_files`.

**Cost.** Each input is read once more, from the editor's own disk or cache. An ID may be printed before the failure.
