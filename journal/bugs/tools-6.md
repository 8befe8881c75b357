# tools-6: `s5cmd sync --delete` deletes its copy of a lost object

**Found by** an independent test of the clients and connectors.

**How it showed.** It leaves out what is listed as `GLACIER`, so it deleted the mirror's copy, and exited with 0.

**What is fixed.** No such entry is made up any more, but for a rescue ([tools-5](tools-5.md)). The page gets 503, as [promised](../../docs/guarantees.md#keeping-and-reading): "A page of an S3 listing that has it gets 503 too, and names the key."

**Why that was not enough.** s5cmd 2.3.0 takes a listing that has failed for an empty one, and deletes its copies all the same, even with `--exit-on-error`. It does so with no loss too, when the coordinator is only down.

**What was tried.** Its source stops a sync on the codes `AccessDenied` and `NoSuchBucket`, but the deletions race with that. A stand-in server failed its listing in each of these ways, 20 times:

| the listing's answer | runs that deleted the copy |
| --- | --- |
| 503, `ServiceUnavailable` or `SlowDown` | 20 |
| the first, with `--exit-on-error` | 16 |
| `AccessDenied`, with 503 and with 403 | 17 and 12 |
| 404, `NoSuchBucket` | 19 |
| 200 that is cut short, or no answer | 20 |

**The fix: no listing of s5cmd's fails** ([`s5cmd.rs`](../../crates/s3/src/s5cmd.rs)). In the place of any 5xx it gets, after 2 s, an empty page that is truncated, with a token for the same place. So it waits out the outage. That holds for both versions of the listing, and also if the gateway can't yet check the key.

The first design was to do so for every `aws-sdk-go/1.`, and to list a lost object with its true size. Reading s5cmd's source changed three things:

- **Who gets it.** Many programs of that SDK read one page, or ask with `max-keys=1` whether a folder has anything. An empty page would be a wrong answer to them. So it takes the exact `User-Agent` of s5cmd 2.2 or 2.3, which is their SDK's version and nothing else, and a request with no `max-keys`.
- **Dates.** s5cmd passes over an object that is dated after its first page came, and so deletes its copy. An upload that has waited out the same outage would be. So the token carries the client's date, and the rest of that listing shows none later.
- **A lost object.** With its true size, a sync to the bucket would skip it and exit with 0. So 2.3 sees it a byte too long. A sync from the bucket then fails and keeps its copy, since it downloads to a temporary file, and one to the bucket restores it.
  Releases before 2.2 have no such file, and may share 2.2's SDK. That agent sees the true size and the date 1970, so it leaves a good copy alone, and uploads it.

**Tests.** Those of [`s5cmd.rs`](../../crates/shardtide/tests/cluster/s5cmd.rs), and `only_s5cmds_listings_of_objects_wait_and_each_keeps_its_place`. They use the newest s5cmd, and so fail if a release changes its SDK.

**Cost.** During an outage every s5cmd command that lists waits, and says nothing. The gateway logs each refusal as before, but counts a 200.

**Left.** s5cmd still deletes its copies if no gateway answers, if it gets SIGINT or SIGTERM while it lists, or if it is refused for good, as with a token that has expired. It sends no further request in the first two, so no server has a say. In the third, waiting would hang every command that has a wrong key. Its other releases are not recognised.

**Why a token that has ended is not made to wait.** The gateway can tell it from a wrong key. But `s5cmd ls` and `s5cmd sync --delete` send the same request. The first must be told that its token has ended, and the second deletes on any such answer.
To give both empty pages for ever would hang every command of that token in silence, and whoever then pressed Ctrl-C would lose the files all the same. The cluster still has every file that the sync should have kept.
`known_bug_it_keeps_its_copies_once_its_token_has_been_revoked` is expected to fail.

**Release 2.0** was not added. Its source could not be fetched, so neither its SDK's version nor its behaviour was checked.
