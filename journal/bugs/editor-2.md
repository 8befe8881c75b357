# editor-2: on exFAT `put` said that files on a read-only card had changed

**Found by** an independent test of the clients and connectors.

**How it showed.** `put -r` exited with 1 for each file that the kernel had dropped from its cache since it was saved. Nothing was lost.

**Cause.** A file's inode and device numbers were compared. exFAT makes up the one, and a share that is mounted again has a new other.

**Fix.** The device's is left out, and so is the inode's on FAT, exFAT, FUSE, CIFS and SMB. The size, both dates and the bytes are still compared.

**Test.** `a_files_number_is_no_part_of_its_stamp_on_a_cameras_card`. `scripts/repros editor-2` runs the script that first showed it.

**Cost.** There, a file that takes another's place before its turn, or after its last reading, passes if it has the same size and both the same dates.
