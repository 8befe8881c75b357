# gateway-17: boto3's default presigned URLs got 501 if they had a content type

**Seen.** `generate_presigned_url("put_object", …)` with `ContentType`, `Metadata`, `ContentMD5` or `ACL` made a URL that got 501.

**Cause.** That is a version 2 URL. It signs those headers, and boto3 repeats them in the query, where `require_supported` refused them as unknown parameters.

**Fix.** In such a URL, `content-type`, `content-md5` and every `x-amz-` parameter is [moved to the headers](../../crates/s3/src/head.rs) before anything reads the request.
So the signature covers it, it is obeyed or refused as that header would be, and the sender needn't repeat it. A header that disagrees gets `SignatureDoesNotMatch`.

**Tests.** [test_links.py](../../crates/shardtide/tests/s3/test_links.py), with the real boto3, changes, drops and adds each. `only_in_a_version_2_url_does_a_parameter_stand_for_a_header`.

**Cost.** `x-amz-checksum-mode` can no longer be added to a version 2 URL that didn't sign it.

**An independent check** altered boto3's URLs in over 40 ways: it added, changed and dropped a copy's source, an ACL, metadata and the payload's hash, in other cases and encodings, with white space, and folded into other parameters.
Each was refused, or did just what had been signed.
