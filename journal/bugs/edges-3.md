# edges-3: a form with two files saves one, and succeeds

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** A form had two fields named `file`, as `<input type="file" multiple>` sends them, and the key `${filename}`. It got 204, and the second file was not in the bucket.

**The promise.** Promise 1: success means that the upload is saved. S3 has the error `IncorrectNumberOfFilesInPostRequest`; S3 itself was not tried.

**Cause.** `Fields::read` in `crates/s3/src/form/fields.rs` stops at the first file, and whatever follows that is ignored on purpose.

**Suggested fix.** Read on to the form's end before the file's body ends (`bytes_of` in `form/mod.rs`), within a bound. Go on ignoring plain fields, and fail at a second file, so that nothing is saved.

**Test.** [The script](../../tests/regression/s3/a-form-with-two-files-saves-one-and-succeeds.py).
