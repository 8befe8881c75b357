# s3-clients: sound requests were refused, and s3fs emptied a master

**Found by** a review that ran s3fs, mc and rclone against a cluster.

**Seen.**

- s3fs's `cp -p` over a master left it empty, and renaming a folder split it. `mc mirror -a` copied nothing, and exited with 0.
- A link through CloudFront got 403. So did a signed header with U+202F, as in the names of macOS's recordings. s3cmd needed `--region`.
- A date in any form but one got 400, as did most lists of ETags, `Bytes=`, several ranges, and a range whose end had 20 digits.
- A batch delete of a key with a control character was carried out, and answered with broken XML. Errors could have such characters too.

**Cause.** Every header and parameter had to be on its operation's list, and s3fs repeats `x-amz-metadata-directive` in an upload, after it has
truncated the object. The rest is `s3s`, which parses less than HTTP allows, takes any white space for a blank, and writes text unchanged.

**Fix.**

- A read ignores what it doesn't know, but for S3's subresources, conditions and encryption. A write keeps its list, which now has every word
  in botocore's model of these operations that changes nothing here. CloudFront's headers are dropped unless they are signed.
- Ranges and conditions that `s3s` can't parse take the [detour](clients-14.md), and what is supported is judged by the headers as they were sent.
  Both ports share one parser of ranges and one of lists of tags.
- A signature that `s3s` would misjudge is verified by [`restate.rs`](../../crates/s3/src/restate.rs), and replaced by the one that it expects.
- A batch delete's answer leaves such a key out, as a completion's does, and an error spells it out.

**Options that lost.**

| option | why not |
| --- | --- |
| Writes ignore the unknown too | `?renameObject` and `x-amz-write-offset-bytes` would each replace a master with the request's body |
| Sign white space only as it is sent, as the specification says | botocore turns Unicode's spaces into blanks, and Go's SDK doesn't. Both have to work |
| Verify every signature ourselves | It would end the detour too, but needs our own decoder of signed chunks, on every upload's path |
| A newer `s3s` | 0.17 needs Rust 1.96. It wasn't tried |
| Refuse a listing that has a key which XML can't carry | rclone asks again with `encoding-type=url` on a syntax error, and not on a refusal. So it could no longer list that folder |
| Leave that key out, replace the character, or encode unasked | A sync would delete its copy, or see a key that doesn't exist |

**An independent test** found two faults in this. `start-after` without `list-type=2`, and every other marker in the wrong kind of listing, was ignored, so the page began at the first key. Those are refused again.
And a header could be listed in 1,300 spellings, which got round the refusal of one that is listed twice: with only an access key, as any link shows it, one request took 0.95 s of a processor. Capitals in that list are now refused.

**What is left.** A listing without `encoding-type` writes such a key with a reference (`&#x1;`), as [S3 does](https://github.com/basho/riak_cs/pull/1255), and a strict parser rejects it: s3cmd fails, and rclone gets the page after 42 s of retries.
Signed chunks go on from the signature as it was sent, so they are refused if it had to be replaced: for a region in capitals, a date that
isn't ISO 8601 in `x-amz-date`, or a tab or a Unicode space that was signed as it is. None of the tested clients sends that.

**Test.** [`test_forms.py`](../../crates/shardtide/tests/s3/test_forms.py), of whose 11 tests 9 fail on b7cba580; the other two hold the refusals that stay.
`s3fs_keeps_a_tree` and its like for mc, s3cmd, rclone and s5cmd.

**Cost.** Only an unusual request passes `s3s` twice, or has its signature computed up to eight times. Not measured.
