# access-3: small multipart completions take many times the gateway's memory (open)

**Found by** an independent test of access and overload.

**It takes.** A write token. By the code, one presigned link for a completion would do.

**Trigger.** `--memory 200MB`. 400 connections each send a `CompleteMultipartUpload` of 259 KB, made of 37,000 `<Part/>`.

**Seen.** Within two seconds the gateway grows by 2.1 to 2.3 GB, where 514 MB are promised. That is almost 6 MB a connection, and it grew in proportion from 200 connections to 400, so 10,000 would ask for 50 GB or more. Each request gets 400 in the end.

**Cause.** s3/src/body.rs, `release_xml`, charges nothing for XML of up to `SMALL`, 256 KiB, though the file itself says that an element of 7 bytes takes 200 once parsed. completion.rs, `complete_once`, keeps the parsed request through several calls to the coordinator before `listed` refuses it.

**The same mistake.** Above `SMALL` the charge is 4 times the bytes, where this XML costs 28 times.

**Why it is open.** No fix has been tried yet. Suggested, from reading: charge by the count of tags, which `gather` already has, and refuse over 10,000 parts or a part with no number before the first call.

**Test.** `scripts/repros access-3` runs [its script](../../repros/access/small-completions-take-many-times-the-gateways-memory.py), which is expected to show the bug.
