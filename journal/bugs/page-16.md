# page-16: some refusals were shown as raw codes

**Found by** an independent test of the pages.

**Seen.** "400 Bad Request" for a long name, and "InvalidBucketName".

**Cause.** The page showed S3's code, or the status of a `HEAD`.

**Fix.** Those codes have words, and a `HEAD`'s reason is fetched as in [page-5](page-5.md).

**Test.** `a_refusal_says_why`.

**Cost.** None.
