# names-1: `put -r` exited with 0 without a folder that it could not list, if that had gone by the end

**Found by** an independent test of the clients.

**Seen.** A card that had failed was unmounted during the upload. Nothing was said of it.

**Cause.** The first listing's errors were dropped, for the last to meet again.

**Fix.** Each listing's errors count.

**Test.** `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out`.

**Cost.** None.
