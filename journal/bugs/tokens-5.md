# tokens-5: a version 2 link for one folder listed the whole bucket

**Found by** an independent test of tokens.

**How it showed.** The holder of boto3's default link took `prefix` out, and got every key. Taking `attributes` out of a link for `GetObjectAttributes` gave the object's bytes.

**Cause.** Version 2 signs only a fixed list of parameters. The gateway refused unsigned subresources that were added, but nothing shows that one was removed.

**Fix.** `signing::check_operation` refuses version 2 for what such a link turns into: every listing, `CreateBucket`, `DeleteBucket`, a read that has the signed header `x-amz-object-attributes`, and a put with that of a rename or a bypass. That list comes from going through all of botocore's operations.

Two cases can't be fixed here. boto3 drops `IfNoneMatch` and `ContentLength` before it signs, so that link is byte for byte a plain one. And its links for a key's `retention` or `legal-hold`, which never worked, have the signature of a plain get or put. So do those for a key's annotations and encryption, which we don't serve. Only refusing every default link of boto3's would stop those, and that would break the commonest use of links to guard some that never worked.

**Test.** `test_taking_a_parameter_out_of_a_link_widens_it_in_neither_version`. For what is left, `a_default_link_for_a_retention_gives_no_bytes` is expected to fail.

**Cost.** A version 2 link for a whole bucket's listing is refused too, since it has the same signature. That takes back a part of [wire-7](wire-7.md), whose tests now sign their listings with version 4.
