# public-14: MinIO's SDKs couldn't read a listing of uploads

**Found by** reading what users of other stores report.

**How it showed.** MinIO's SDK for JavaScript lists a key's uploads before each large one. After one interruption 8.0.2 threw at every try, and 7.1.3 took its process down. The SDK for Java couldn't parse the listing.

**Cause.** It had no `Initiator`, which S3's reference calls optional, and S3 always sends.

**Fix.** Listings of uploads and of parts have one. [request-xml](../request-xml.md#the-sdks-that-were-tried) has the SDKs that were then tried in every operation.

**Test.** `test_an_upload_and_its_parts_are_listed_with_an_initiator`.
