# edges-3: a form with two files saves one, and succeeds

**Found by** an independent test of the clients and connectors.

**How it showed.** A form had two fields named `file`, as `<input type="file" multiple>` sends them, and the key `${filename}`. It got 204, and the second file was not in the bucket.

**The promise.** Promise 1: success means that the upload is saved. S3 has the error `IncorrectNumberOfFilesInPostRequest`; S3 itself was not tried.

**Cause.** `Fields::read` in `crates/s3/src/form/fields.rs` stopped at the first file, and whatever followed that was ignored on purpose.

**Fix.** The file's body ends only once the rest of the form has been read. A second file, under any field's name, fails it with 400, so nothing is saved. Plain fields, and inputs in which no file was chosen, are still ignored.

**Test.** `test_a_form_with_a_second_file_saves_neither`, and `scripts/repros edges-3`.

**Cost.** A form with over 256 KiB after its file may be refused, since the parser keeps a field's head in memory. So is one that lacks its closing boundary, since it may have been cut before a second file.
