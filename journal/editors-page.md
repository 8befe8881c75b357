# The editors' page

Editors had only the operator's console, which shows no names. The page is plain JavaScript in the gateway, like [the console](console.md), and shares its token.

## Which API it speaks

| option | why not |
| --- | --- |
| S3 on its own port | Another origin. The page would have to be told that port's public address, and every bucket would need a CORS rule. |
| Routes of its own for listings, parts, versions and links | A second copy of logic that S3 has, and that has had most of the bugs about late requests. |
| **S3's router again, under `/s3/`** | Chosen. It is eight lines of Rust, and roles, scopes, revocation and admission are S3's. |

A host with a dot may name a bucket, so `/s3/` replaces `Host` with a constant, and the page signs for that. A link then works on any gateway.
Signing and checksums use the browser's own cryptography, which it offers only over HTTPS or on a loopback address.

Stored objects now come from the origin that holds the token. They already had a sandbox with no scripts, and a test opens a stored page that tries to read the token.
A browser resolves `..` in a path, even if it is escaped, so such a key has its slashes escaped instead.

## Resuming

The usual way keeps the upload's ID in the browser, under the file's name, size and date. A master that is exported again can have all three, and would be joined to its old parts.
So the page keeps nothing. It asks for the key's unfinished uploads, and continues one only if every saved part has the SHA-256 of the same part of this file.
That reads the sent part of the file once more, and works from another computer too. A browser can't reopen a file after a reload, so the editor adds it again.

Every write has `If-None-Match: *`, or `If-Match` of the object that the editor chose to replace. The `HEAD` before it saves sending a terabyte only to be refused.

## Large folders

A listing fetches 200 rows at a time. The uploads' panel draws the four active files and the first 20 failures, whatever is waiting.
One run each, in headless Chromium, on four nodes and a machine with a load of over 200:

| | |
| --- | --- |
| the first rows of a folder of 74,041 files | 161 ms |
| dropping a folder of 100,000 files, until the first is sent | 40 to 48 s |
| the page's longest freeze meanwhile, opening all at once | 31 to 40 s |
| opening 50 at a time, as it does | 128 ms |
| the same folder through **Add a folder** | frozen for 51 s |

My first guess was that adding up their sizes froze it, and spreading that out changed nothing. The time is Chromium's own, for making each `File`.
Its folder dialog makes them all at once, so a large folder is better dropped.

## The page in release 0.3

- Firefox also has **Add a folder.** A ZIP can't be resumed. Earlier versions with the bytes that a file has now are not listed.
- If you drop two things of one name together, Chromium calls the second `name (1)`, and the page says so.
- Undoing takes a token that may write. Any other sees only the versions that versioning keeps.
- Saved files are skipped, and a large one goes on from its saved parts of 32 MiB. Both are compared by SHA-256 first, so a file that has changed is sent anew. The browser then discards its own earlier try.
- A file whose stored copy has rotted is sent anew too. If parts are cut off again and again, the page sends one at a time and halves them, down to 5 MiB, until it is reloaded.
- A file that another tool uploaded may have no SHA-256 to compare, and then the page asks even if it is the same.
- A button that changes something ignores a second click on the same spot within 2 s, so a double click acts once.
- The page's requests to S3 are signed for the host `gateway`, and for the path without `/s3`.
