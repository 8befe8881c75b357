# wire-1: two `get`s into a shared folder wrote into one file

**Found by** an independent test of the clients.

**Seen.** One said "verified" of both downloads interleaved, on a share that keeps locks to each machine.

**Cause.** Only a lock kept two writers from appending to one partial file.

**Fix.** The file is never cut or appended to. Each byte is written in its own place, so two writers write the same. It is hashed from the disk before it is renamed ([cli-1](cli-1.md)), and only one can rename it.

**Test.** `two_gets_that_share_a_partial_file_do_not_spoil_it`.

**Cost.** On such a share the slower `get` fails, and has to be run again.
