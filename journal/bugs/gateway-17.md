# gateway-17: boto3's default presigned URLs get 501 if they have a content type

**Open.** No fix has been tried.

**How it shows.** `generate_presigned_url("put_object", …)` with `ContentType` makes a version 2 URL that has `content-type` in its query, and that gets 501. A review found the same for `Metadata` and `ContentMD5`.

**Cause.** `require_supported` refuses every query parameter that the operation doesn't list.

**A fix to try.** In a version 2 URL, accept such a parameter if the header of the same name, which is what is signed, agrees with it.

**Test.** `a_default_presigned_url_of_boto3_may_have_a_content_type`. It calls that check, and not a gateway.
