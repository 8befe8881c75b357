# wire-7: links that boto3 makes were refused

**Found by** an independent test of the clients.

**Seen.** 403 for a version 2 link to a bucket, and 400 for an accent in `response-content-disposition`.

**Cause.** boto3 signs `/BUCKET/` and sends `/BUCKET`. `s3s` takes only ASCII in an override.

**Fix.** Such a link is tried again with the slash. A request with an override takes the [detour](clients-14.md).

**Test.** `test_a_link_may_be_for_a_bucket`, `test_a_link_may_name_its_download_in_any_language`.

**Cost.** Such a link's signature is checked twice.
