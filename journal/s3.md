# S3 as names for blobs

All figures are from `scripts/measure-s3` (at b2838ed) or the tests, with 1,000 shards on 20 nodes on one machine. Its 32 cores were **busy**,
at load averages of 80 to 550, and runs of the same thing differed by up to 6x. Trust only large ratios.

## A part is one more owner of stripes

A multipart upload must outlive any gateway, and its blob must be like any other. Stripes may have any length, so a part is a run
of stripes that the ledger moves from the gateway's upload to the multipart one. Completion adds one stripe with nothing but the
manifest. It moves no data, and `ledger rebuild` needed no change. The native API's resumable uploads are the same thing, named by
token and content ID, so `put` keeps no state; the price is hashing the file before sending it.

## The content ID, without reading 4 GB back

BLAKE3 is a tree, so a part whose offset is known reduces to a few subtree hashes. S3 doesn't tell a part its offset, but clients
make all parts but the last alike, so we guess, and read back only the parts for which the guess was wrong. Both paths are needed:

| completing 4 GB (nodes on tmpfs) | |
| --- | --- |
| 476 parts of 8 MiB: subtrees | 0.06 s |
| 400 parts of 10,000,000 bytes, not whole chunks: read back | 4.8 s, with a client that gives up after 3 s of silence |

## Speed: MD5 is the limit of one stream

1 GiB, nodes on tmpfs, the median of five, taken in turn:

| | MB/s | gateway's CPU, s a GB |
| --- | --- | --- |
| native, one PUT | 550 | 4.1 |
| native, `shardtide put` | 509 | 4.5 |
| S3, rclone, 8 parts of 16 MiB at once, its own checksums off | 551 | 7.5 |
| S3, one PUT | 322 | 6.2 |
| S3, AWS CLI 1 as it comes | 208 | 7.8 |

The aim was 70% of native. **Multipart meets it; a single PUT and the Python CLI don't.** A single PUT's ETag is an MD5, which
can't be spread over cores, and `md5sum` alone does 630 MB/s here. Handing MD5 a queue, in place of one batch at a time (fa243ac),
took a later run from 308 to 356 (best of seven: 441 to 508), with native at 678. An ETag that isn't the MD5 would lift the limit,
but rclone checks it. The CLI kept 1.3 cores busy in Python, so we take it to be its own limit. On the shared disk, which held
back all alike, the same five gave 249, 305, 238, 191 and 135.

## Listing

A transaction proves the newest tick, and the page is then read outside the lock, from a server that has reached that tick.

| a page, ms, SQLite / PostgreSQL | among 1,000 keys | among 1,000,000 |
| --- | --- | --- |
| 1,000 keys | 11 / 12 | 7 / 12 |
| 100 keys from the middle | 3.4 / 7.4 | 2.4 / 5.1 |
| 1,000 folders, with a query for each large one (fa243ac) | 10 / not run | 155 / not run |
| 1,000 folders, in one recursive query | 9 / 24 | 20 / 21 |

I had guessed that a seek for each folder was cheap enough. The seek was; the trip through the driver wasn't.

## Keys

Signature V4 needs the secret itself. Encrypting stored keys would let them outlive a change of the join secret, but that secret
is changed when it has leaked, and then so has all that it encrypted. So keys are derived from it, and nothing is stored.

## What `s3s` 0.14 leaves open

Unsigned `x-amz-` headers, chunks of any size, and unchecked trailers were known. With each of our three guards taken out, its test
failed. Reading the crate showed more: it gathers an anonymous form upload in memory, takes a body that stops between chunks for
whole, takes version 2 headers of any age, and doesn't check a batch delete's checksum. Those are closed too.

## What real clients found

- boto3 hung on the request after an early refusal of `Expect: 100-continue`. Such an answer now closes the connection.
- ffmpeg seeks by asking for `bytes=N-` and hanging up. To probe a 177 MB video and take a frame from it, the nodes read 169 MB,
  all but a little of it read-ahead. Open-ended ranges now start in small steps: 23 MB. ffmpeg's seek itself took 3 MB.

## Finer points in release 0.2

Since then [version 2 has been deleted](bugs/tokens-5.md), and [s5cmd is kept waiting](bugs/tools-6.md).

Any other operation answers `NotImplemented` too. So does a write with an `x-amz-` header, a condition or a query parameter that isn't listed in
[`operations.rs`](../crates/s3/src/operations.rs), which includes those that change nothing. A read ignores what it doesn't know, but for S3's own
subresources, conditions and encryption, and the marker of another kind of listing. It also ignores a malformed range, several ranges, and a date that is none; a copy refuses such a date.
Anonymous requests, unsigned `x-amz-` headers (but for CloudFront's, which are dropped) and version 2
headers are refused. So are a repeated parameter, a header that is signed twice, and one of S3's that isn't UTF-8.
In a signed URL an `x-amz-` parameter stands for its header, and in version 2 so do `content-type` and `content-md5`. Only version 4 can sign a SHA-256.
A checksum there is enforced, except that of an empty body, which the SDK for JavaScript adds by itself.
A repeated header counts as one, with commas. A write with `Content-Range`, as from `curl -C`, is refused. What may work later is a 503 `ServiceUnavailable`.
A version 2 URL for a listing doesn't sign its `prefix`, so whoever has it can list the whole bucket. A URL for a retention, a legal hold, attributes, encryption or a policy's status takes version 4.

The limits are S3's: keys of 1,024 bytes, 5 GiB a request, 10,000 parts of at least 5 MiB, 1,000 keys a page, 10,000 buckets, 7 days for a URL.
A page ends early, with `IsTruncated`, once its keys take 128 KiB as they are written.
But an object must be listed in one answer of the ledger, which allows 65,536 stripes, or over 1 TB. The part that would pass that is refused.
A key with a control character is left out of the answer to a write or a batch delete, since XML can't carry it. List such keys with `encoding-type=url`:
without it they have references such as `&#x1;`, as in S3, which strict parsers reject.
A key can't hold a NUL, a request's head has at most 32 KiB, and a signed chunk 8 MiB. XML has at most 4 MiB, and 120 s to arrive, and can't use CDATA.

- `CopyObject` moves no data, has no size limit, and keeps the source's ETag and parts. `UploadPartCopy` does move data, and the AWS CLI
  copies with that above its `multipart_threshold`. The result is still the same blob, stored once.
- An object is read as a single part if it was completed before this version, or its parts change size over 1,024 times. Parts keep their own checksums if those take at most 16 KiB: 4,096 of CRC32, or 512 of SHA-256.
- A copy reads its source and then writes its target. Each name keeps its own order, but other requests may come between the
  two steps. If the blob has gone by then, the answer is 503, and no name is made.
- Completing a multipart upload moves no data. If all parts but the last have one size, a multiple of 1,024 bytes, as with
  every client that we tried, it reads at most the last part. Otherwise it reads the parts back to hash them. After two seconds of that
  it answers 200 and sends blanks until it is done; that answer lacks the content ID, which a `HEAD` gives. If it then fails, the answer
  ends short of its `Content-Length`, where S3 would put an error in it, which some SDKs overlook. A retry gets the real status, but some SDKs make none, and fail even if the object has been made. A slow `UploadPartCopy` is answered in the same way.
- An object is dated by the beginning of its upload, on the middle one of the client's, the gateway's and a coordinator's clock (the nodes' stand in for one of the last two if they differ from both; a put's signature counts if a proxy may have buffered it for that long, at 50 KB/s, or its gateway has just been paused), or by its key's last date if that is later. A deleted key's is remembered for 31 days.
  If a key has had two values under one date, that date proves nothing: `If-Modified-Since` gets 200, `If-Unmodified-Since` 412, and `If-Range` the whole. Use the ETag.
- A completion gets 400 `InvalidRequest` if its key has other bytes from a put or an upload that began later, and copied no part. Abort it, or upload again. Of two single puts the last to end wins.
  So if runs of `aws s3 sync` overlap, the slower can leave an older version of a file under 8 MiB, and if the sizes are equal [no later run notices](bugs/tools-1.md).
- A write that has been [held up](../docs/s3.md#requests-that-are-held-up) gets 503 if its key has been written meanwhile, as far as a server can tell. The tries of one call take effect once if they have one `amz-sdk-invocation-id`, as those of boto3 and the AWS CLI do.
- A completion that is repeated gets the same answer, until 31 days after its key was next written. One that lists other parts, or claims another size or checksum, is `NoSuchUpload`.
- A `HEAD` of an object that is [known to be lost](../docs/guarantees.md#keeping-and-reading) gets 503. So does a page of a listing that has it, with the key in the message, so a sync fails and doesn't skip it. So does an empty listing of its key as a folder. Upload it again with `cp`, or list on with `--start-after`. Don't delete it [while its nodes may come back](../docs/operating.md#a-lost-blob). To copy out the rest, take a token with the role `read`, and add `-rescue` to the end of its access key. Have one beforehand, since none can be made while many nodes are away. It gets the page, where the lost object has the storage class `GLACIER`, no ETag, and a size that is one byte too large, so that no tool takes its own copy for saved. **Use it with an empty folder, never with a mirror,** whose good copy a tool may overwrite or delete.
- Don't `sync` a single file through `crypt` with an rclone as old as 1.60. If that file is lost, it may [empty your folder](bugs/editor-10.md).
- Don't keep a mirror with `s5cmd sync --delete`. It takes a listing that gets 503 for an empty one, and [deletes your copies](bugs/tools-6.md).
- After a loss [beyond f](../docs/guarantees.md#keeping-and-reading), `ListParts` leaves out the parts that are gone, and completing with one is
  `InvalidPart`. A copy of an object that can't be read is a 503, as a read is.
- An object is served with `Content-Security-Policy: sandbox`, so a stored page runs no scripts.
- Creating a bucket that exists is `BucketAlreadyOwnedByYou`, as in S3's other regions.
- An object that is deleted or overwritten is kept for the grace period, and [`shardtide undelete`](../docs/undelete.md) brings it back.
  An upload with no new part for a week expires. See `shardtide retention`.
- [`ledger rebuild`](../docs/ledger.md#rebuilding) recovers every acknowledged write and deletion, given a backup from the last 30 days. Unfinished multipart uploads are lost.

Shardtide is for large files. Every shard keeps a record of every stripe, and a stripe of under 1.44 MB doesn't fill one symbol in
each place of its matrix. With 1,000 shards on 20 nodes, over 500 objects of each size (`scripts/measure-s3 DIR tiny`, at b2838ed):

| object | slivers | growth of the nodes' data directories | ledger |
| --- | --- | --- | --- |
| 8 bytes | 17 KB | 204 KB | 0.6 KB |
| 1 KB | 217 KB | 426 KB | 0.6 KB |
| 100 KB | 572 KB | 750 KB | 0.6 KB |

So a million sidecar files of 1 KB take 0.4 TB; put them in an archive file. Objects with the same bytes share one blob, and each
further name costs only a row in the ledger. A multipart upload costs one tiny stripe more, for its manifest.

## Further limits in release 0.3

- An upload may be passed by a later one of its key. It then counts as put just before that. It can't go before a copy, or a write that had a condition, that reached a gateway within 3 s of a pause, that `mirror` made, or that `put --to` found saved already. Nor can an upload by rclone, which deletes any other object that it finds under its key, or one whose parts a writer has listed, since it may have been resumed for a newer file. Then an upload in parts gets 400, and so does a single put that took its client over a second to send. So does `put --to` of a file over 24 MB that would replace other bytes, if the ledger was rebuilt while it ran.
- If the key has been deleted since, the older upload is current. If it has a condition of its own that holds, a single put is current too.
- An SDK's retry counts as a new upload. That of a `shardtide` command doesn't.
- Unless it can count as made before a later write, a delayed write gets 503 if its key has been edited meanwhile, tags and locks included, or if somebody has been told that its file is saved.
- After an hour, or a rebuild of the ledger, a retry gets 503 if its key has changed since, and a `shardtide` command fails.
- After a write has been refused for later tags or locks, further changes of those wait up to 4 s for its next try.
- A form works until its policy expires or its token ends. It has at most 20 KB of fields before its file, each of which needs a condition in the policy.
- Up to 256 KiB of fields may follow, and are ignored. `${filename}` in a field stands for the file's name, which must be UTF-8.
- A request may be signed for any region. A session token is ignored. `x-amz-` headers that the signature leaves out are refused. An IP address needs no `--s3-domain`, and every name under that domain is taken for a bucket.
- XML is understood whole, or refused with the name of the element. Write numbers in digits alone: `1000`, not `1,000`. CDATA is refused.
- A proxy must pass `Host`, the path and the signed headers on unchanged. It may consume `Expect`, and the other headers that are about one connection.
- An object has at most 65,536 stripes, which is over 1 TB however it is sent. Parts of differing sizes are read back when the upload is completed, and a completion that is cut off goes on from there when it is sent again. A request's head has at most 32 KiB, a signed chunk 8 MiB, and XML 4 MiB. A key can't hold a NUL. List keys that have other control characters with `encoding-type=url`.
- `CopyObject` moves no bytes. Like any write it adds to the nodes' record of edits, which `status` doesn't count as on disk: 100,000 copies took about 5 GB on 20 nodes.
- The cluster computes every ETag from the bytes. One that is given through the HTTP API, as by `mirror`, is checked, and must come with its parts' sizes.
- A completion that has succeeded gets the same answer when repeated, until 31 days after its key is next written.
- s5cmd takes a failed listing for an empty one, so 2.2 and 2.3 are kept waiting where others get 503.
- A listing with a lost object gets 503. s5cmd is shown the object instead, in such a way that it keeps its own copy, and a sync to the bucket uploads that again.
- An rclone before 1.75, or Debian's, gets 503 for an empty folder beside a lost object, since it may [take the one for the other](bugs/editor-10.md).
