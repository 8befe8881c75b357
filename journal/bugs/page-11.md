# page-11: Download gave other bytes than the certificate beside it

**Found by** an independent test of the pages.

**Seen.** Without versioning, a dialog that was open during an overwrite downloaded the new bytes.

**Cause.** The link named only the key.

**Fix.** The links of Download and of the preview have the ETag, which the gateway takes for `If-Match` under `/s3/`. Download asks first, so that the page can say that the file has changed.

**Test.** `a_file_that_has_changed_since_it_was_opened_is_neither_downloaded_nor_deleted`.

**Cost.** A `HEAD` before each download.
