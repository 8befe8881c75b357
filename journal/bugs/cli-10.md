# cli-10: finishing an upload again got 404

**Found by** an independent test of the command line.

**How it showed.** `curl --retry` lost the first answer to `POST /v1/uploads/ID`, and was then told that there is no such upload.

**Cause.** The gateway didn't look for the blob.

**Fix.** If the upload is over and the token holds the blob, the answer is 200 with its certificate. It is 503 if the blob is lost, or beyond f not safe.

**Test.** `an_upload_that_is_finished_again_is_not_denied_while_its_blob_is_held`.

**Cost.** None.
