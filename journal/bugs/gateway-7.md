# gateway-7: S3's XML altered keys

**How it showed.** `Icon\r` was listed as `Icon\n`, so rclone couldn't fetch it. A batch delete of `reel<![CDATA[&proxy]]>` deleted `reel`.

**Cause.** `s3s` writes a carriage return raw, which XML parsers read as a line feed. Its own parser skips CDATA.

**Fix.** Every answer but an object's own bytes has `&#13;` for a carriage return. A body with CDATA is `MalformedXML`: it can't be expanded first, since `s3s`
checks the signature of the bytes that it parses.

**Test.** Both in [test_xml.py](../../crates/shardtide/tests/s3/test_xml.py).

**Cost.** CDATA is refused, though S3 takes it. None of the clients in the tests sends it.

**An independent check** read the parser of `s3s` for other text that it drops, and looked for a way to split CDATA across chunks, and found none.
