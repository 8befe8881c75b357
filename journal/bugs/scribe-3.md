# scribe-3: `put --to` dates a large file by the end of its upload

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** The header of a file of over 24 MB is corrected while `put --to` sends it. The command says so, and exits with 1. But the object has the old bytes and a later date than the file, so every `aws s3 sync` afterwards exits with 0 and sends nothing. After `aws s3 cp` in its place, the sync sends the file.

**The promise.** [s3.md](../../docs/s3.md#where-it-differs): "`Last-Modified` is when the upload began".

**Cause.** `name_parts` in `crates/gateway/src/object_uploads.rs` dates the object by the request that ends the upload. S3's completion takes the upload's `began`.

**Fix.** `GET /v1/since`, which `put` calls before it reads a large file, also gives the cluster's date. `put` sends that as the object's. The date of the upload's first part was tried first, and brought [scribe-8](scribe-8.md) and [scribe-9](scribe-9.md).

**Cost.** None. Another client of the HTTP API has to send the date itself.

**Test.** [The script](../../tests/regression/commands/put-to-dates-a-large-file-by-the-end-of-its-upload.py).
