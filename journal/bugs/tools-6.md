# tools-6: `s5cmd sync --delete` deletes its copy of a lost object

**Found by** an independent test of the clients and connectors.

**How it showed.** It leaves out what is listed as `GLACIER`, so it deleted the mirror's copy, and exited with 0.

**What is fixed.** No such entry is made up any more, but for a rescue ([tools-5](tools-5.md)). The page gets 503, as [promised](../../docs/guarantees.md#keeping-and-reading): "A page of an S3 listing that has it gets 503 too, and names the key."

**What no server can fix.** s5cmd 2.3.0 takes a listing that has failed for an empty one, and deletes its copies all the same, even with `--exit-on-error`. It does so with no loss too, when the coordinator is only down.
It would be spared by an entry that looks sound, which has rclone destroy its copy instead. So [s3.md](../../docs/s3.md#where-it-differs) warns of it.
[The script](../../tests/regression/s3/a-lost-objects-storage-class-makes-s5cmd-delete-the-last-good-copy.py) still shows it.
