# The leads that the tests of the command line and S3 left

| lead | what became of it |
| --- | --- |
| `get` adopts another user's partial file, or changes its output's mode | fixed with [cli-6](cli-6.md) |
| `get` to a stalled pipe ignores SIGTERM; its output isn't synced | fixed with [cli-2](cli-2.md) |
| `get -o /dev/fd/3 3<>old` adds to the old bytes | refused (`get_adds_exactly_the_blob_to_a_stream_and_replaces_no_link`) |
| the HTTP API ignores a read's conditions | fixed with [clients-11](clients-11.md) |
| a proxy's cache may serve a blob | fixed with [cli-4](cli-4.md) |
| `fixity` has no `--json` | fixed with [cli-5](cli-5.md) |
| a completion loses its condition while it reads back | fixed with [s3-1](s3-1.md) |
| a read error in mid-part exits with 75 | it exits with 1, and says so (`put_gives_up_at_once_on_a_read_error_and_for_now_on_parts_that_keep_being_lost`) |
| `put` retries a 409 only once | it then looks for the blob, tries once more, and exits with 75 (the same test) |
| boto3 can't read the answers about an upload whose key has a control character | they leave the key out. No XML can carry it, so in a batch delete it can't be named, and listings need `encoding-type` |
| a head of over 32 KiB gets a 431 with no request ID | fixed, as [cli-15](cli-15.md) |
| a native finish that reads its parts back is silent | left. No time is promised, the API says how to avoid the reading, and `put` does |
| `CreateMultipartUpload` of the type `multipart/form-data` gets 501 | left. It is a clear refusal, and `s3s` would take it for a form |
| a retried put, or an operator's command that was held up, undoes a later one | fixed with [clients-1](clients-1.md) and [clients-2](clients-2.md) |
| a refused `DeleteBucket` has aborted uploads | fixed, as [clients-9](clients-9.md) |
| a late completion behind a proxy that speaks HTTP/1.0 | fixed, as [clients-3](clients-3.md) |
| 95 fields of metadata get 431; hashes that are taken and not checked | fixed, as [clients-14](clients-14.md) and [clients-8](clients-8.md) |
| the console shows its own timeout as a failure | it says that the command may or may not have taken effect (`only_a_gateways_answer_counts_and_a_command_with_none_may_have_taken_effect`) |
| a version 2 link of over 7 days works in its last week | it has no date of signing, so the changelog now says that |
| one request or part of over 4 GiB | right, as a put, a part and a copied part, by [a script](../../tests/regression/s3/one-request-of-over-4-gib.py) |
| a range of a lost object can get 206 | left. Those bytes are right, and a `HEAD` gets 503 |
| a `get` that is cut after its last byte, behind a proxy that sends chunks, begins again | fixed, as [cli-21](cli-18.md) |
| `get -o - 1<>old` leaves the old file's tail | left. Standard output is a stream, which gets exactly the blob |
| `put` exits with 0 if the pipe for its IDs has closed | fixed, as [cli-20](cli-18.md) |
| `all = true` in a `--config` file counts for `rm` as for `ls` | fixed, as [cli-19](cli-18.md) |
| `ls --all` lists a blob that nobody holds, with no mark | left. It exists, and `stat` shows its grace |
| a connection that is queued through two pauses, over 3 s apart and within 8 s, counts as from before the second | fixed, as [editor-5](editor-5.md) |
| a like request that is signed up to 2 s later, and is retried too, displaces the signature that [tools-3](tools-3.md) notes | fixed, as [editor-9](editor-9.md) |
| `put -r a b` saves the card that is in b at its turn, if one with the same names has taken the first one's place | fixed, as [cli-18](cli-18.md) |
| `rm --holder` and `ls --holder` exit with 0 for a name that no token has | left. That name holds nothing afterwards, `rm` shows who does, and a revoked token's holds outlast it |
| a cache that ignores `no-store` and drops `Shardtide-Echo` can still say "not found" | left. [deploying.md](../../docs/deploying.md) has proxies pass that header on, and an earlier version's gateway sends none |
| a body that stalls twice, and whose end comes over 60 s after the first stall ended, passes for fresh | left, and not run. That end was held up before the gateway's machine, so [only a header can tell](../../docs/s3.md#requests-that-are-held-up), and those are still judged |
| `put` of a mounted device reads both times from the device's cache | left, and not run. No image of a file system that is being written is whole; unmount it first |
| an answer about the ledger's time that is 2 to 3 s late passes for a pause, and so fails `/readyz` for 3 s | shown since, and fixed: [sixth-6](sixth-6.md) |
| a spare connection that was open through two pauses has its first edit refused | left. It is [editor-5](editor-5.md)'s cost, and a retry passes |
| the bytes of a regular file aren't counted against its size | left. Files in /sys are shorter than they say, and a file that was cut meanwhile has another stamp |
