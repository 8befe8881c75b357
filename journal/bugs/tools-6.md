# tools-6: `s5cmd sync --delete` deletes its copy of a lost object

**Found by** an independent test of the clients and connectors.

**How it showed.** It leaves out what is listed as `GLACIER`, so it deleted the mirror's copy, and exited with 0.

**What is fixed.** No such entry is made up any more, but for a rescue ([tools-5](tools-5.md)). The page gets 503, as [promised](../../docs/guarantees.md#keeping-and-reading): "A page of an S3 listing that has it gets 503 too, and names the key."

**What no server can fix.** s5cmd 2.3.0 takes a listing that has failed for an empty one, and deletes its copies all the same, even with `--exit-on-error`. It does so with no loss too, when the coordinator is only down.
It would be spared by an entry that looks sound, which has rclone destroy its copy instead. So [s3.md](../../docs/s3.md#where-it-differs) warns of it.
[The script](../../tests/regression/s3/a-lost-objects-storage-class-makes-s5cmd-delete-the-last-good-copy.py) still shows it.

**What was tried.** Its source stops a sync on the codes `AccessDenied` and `NoSuchBucket`, but the deletions race with that. A stand-in server failed its listing in each of these ways, 20 times:

| the listing's answer | runs that deleted the copy |
| --- | --- |
| 503, `ServiceUnavailable` or `SlowDown` | 20 |
| the first, with `--exit-on-error` | 16 |
| `AccessDenied`, with 503 and with 403 | 17 and 12 |
| 404, `NoSuchBucket` | 19 |
| 200 that is cut short, or no answer | 20 |

Nor can it be given a listing of its own: its `User-Agent` is only that of AWS's SDK for Go.

**Test.** `s5cmd_keeps_its_copies_when_a_listing_fails`, which is expected to fail.
