# Every SDK on its defaults

**The problem.** The SDKs were pointed at a cluster with nothing set but the endpoint and the key.

| client | before |
| --- | --- |
| Go v2 and Java v2, transfer managers | 501 for every download, since they ask by `partNumber` |
| JavaScript v3, `Upload` and `getObject`; s3cmd without `--region` | worked |
| JavaScript v3, a link for a put | 501, for the checksum in its query |
| a page of another origin | no CORS, and no forms |

The options below were weighed by reading and arithmetic. Only the chosen ones were built, and nothing was timed.

## Parts

An object had forgotten its parts.

| option | why, or why not |
| --- | --- |
| part 1 is always the whole | every manager works, but with one connection, and nobody can verify a composite checksum. It is kept for older objects |
| invented parts of one size | they would contradict the ETag's count and the checksum |
| a table of parts | every kind of version, the undo and the replay would each have to carry it |
| in the `Object` | every listing would read them |
| **in the attributes, as runs of one size** | chosen. Two runs describe a usual upload, and all that keeps metadata keeps them |

Attributes go into the record of edits, and 10,000 SHA-256s would be 320 KB for each copy. So checksums are kept up to 16 KiB, and runs up to 1,024.

## Links

JavaScript's signer moves every `x-amz-` header into the query, and adds the CRC32 of the body that it has, which is none. To ignore those parameters would drop metadata and locks silently.
To enforce them all would refuse every upload. So they become headers once the signature is verified, but for the checksum of no bytes that the SDK has added.

## CORS

A preflight has no token, and needs the bucket's rules.

| option | why, or why not |
| --- | --- |
| rules in every gateway's view | 10,000 buckets of 64 KiB |
| a cache | a new rule would work only later, and made-up buckets would miss it anyway |
| **a read with no transaction, four at a time for each gateway** | chosen. An outsider can delay other pages, but can't load the ledger. A stale rule grants nothing |

At first signed requests shared those turns, and one waited for all of 900 preflights that had queued up. They now have four of their own, and the editors' page reads no rules.
A flood can still delay other preflights. One process with 2,000 connections did not: they took 1 to 16 ms.

## Forms

`s3s` gathers the file in memory. `multer` streams it, but buffers all that it can get while it looks for a field. So it is given the first 24 KiB, and the rest only once it has found the file.
The file then goes through an ordinary put, so roles, scopes, locks and checksums have no second implementation.

## The tests' tools

Installing the three SDKs from warm caches took 55 s on a machine with a load of over 200. It runs beside the build.
