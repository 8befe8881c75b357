# cli-1: after a failed sync, the next `get` said "verified" of a corrupt file

**Found by** an independent test of the command line.

**Seen.** The file read well until it left the page cache, and then had thousands of wrong blocks.

**Cause.** The partial file outlived its failed sync. Linux reports that once, and goes on serving the unwritten pages, which the next `get` hashed.

**Fix.** Every `get` syncs its file, drops it from the cache, and hashes it from the disk before it gives it its name. If that fails, a resumed one starts afresh, and a fresh one removes the file.

**Test.** `get_puts_only_its_own_file_in_place_and_only_as_its_disk_has_it`, `get_succeeds_only_once_its_file_and_its_folder_are_synced`.

**Cost.** `get` reads its output once from the disk.
