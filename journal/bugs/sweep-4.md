# sweep-4: a full hard disk deleted sound slice files that a start had set aside

**Found by** an independent test of the core.

**Seen.** Four nodes restarted while their `wal-N` read as zeros for 3 s, and their disks were full for `--delete-after`. Every slice file was deleted, and 20 of 23 blobs were lost.

**Cause.** A file whose record a start has missed is searched only once that record turns up, but it expired by its age alone. The search of the log had read the record, found no room for the log's own slivers, and forgot it.

**Fix.** Such a file doesn't expire while any blocks of the log are set aside. Those expire only after a search that had room, and found nothing.

**Test.** `a_file_does_not_expire_while_its_record_is_waiting_for_room`.

**Cost.** None.
