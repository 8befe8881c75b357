# tokens-5: a version 2 link for one folder listed the whole bucket

**Found by** an independent test of tokens.

**How it showed.** The holder of boto3's default link took `prefix` out, and got every key. Taking `attributes` out of a link for `GetObjectAttributes` gave the object's bytes.

**Cause.** Version 2 signs only a fixed list of parameters. The gateway refused unsigned subresources that were added, but nothing shows that one was removed.

**The first fix** refused version 2 for what such a link turns into: every listing, `CreateBucket`, `DeleteBucket`, and requests with three telling headers. Two cases were left. boto3 drops `IfNoneMatch` and `ContentLength` before it signs, so that link is byte for byte a plain one. And its links for a key's `retention` or `legal-hold` have the signature of a plain get or put.
Refusing every default link of boto3's seemed the only way to stop those.

**The fix.** That was a wrong guess: boto3 and the AWS CLI default to version 2 only in regions that they know. So the region is now `shardtide`, which `shardtide token s3` exports, and their links and forms are version 4 with no setting. Version 2 is deleted. It gets a 403 that names the cure.

Clients that sign for `us-east-1` with version 4 go on as before. Some check that a bucket is in their own region, so a request is told the name that it has signed for, and either name makes a bucket.

**Tests.** `test_a_link_of_version_2_is_refused_with_its_cure`, `test_a_form_of_version_2_is_refused_with_its_cure`, `test_a_default_link_keeps_its_condition`, `test_taking_a_parameter_out_of_a_link_widens_it_in_neither_version`, `test_a_bucket_is_in_the_region_of_either_name` and `a_default_link_for_a_retention_gives_no_bytes`.

**Cost.** Links and forms of version 2 that have been handed out stop, and `s3cmd signurl` makes no others. A link of version 4 works only at the host that it names, and its user has to send the headers that it signs, such as a content type.
