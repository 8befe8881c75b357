# clients-7: a power cut after `get` brought the old file back

**Found by** an independent test of the clients.

**Seen.** It had said "verified" 2 s before.

**Cause.** The folder was not synced after the rename.

**Fix.** It is, or the whole file system if the folder can't be.

**Test.** `get_succeeds_only_once_its_file_and_its_folder_are_synced`.

**Cost.** One more sync.
