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
