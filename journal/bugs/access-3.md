# access-3: small completions took many times the gateway's memory

**Found by** an independent test of access and overload.

**It takes.** A write token. By the code, one presigned link for a completion would do.

**Trigger.** `--memory 200MB`. 400 connections each send a `CompleteMultipartUpload` of 259 KB, made of 37,000 `<Part/>`.

**Seen.** Within two seconds the gateway grows by 2.1 to 2.3 GB, where 514 MB are promised. That is almost 6 MB a connection, and it grew in proportion from 200 connections to 400, so 10,000 would ask for 50 GB or more. Each request gets 400 in the end.

**Cause.** s3/src/body.rs, `release_xml`, charges nothing for XML of up to `SMALL`, 256 KiB, though the file itself says that an element of 7 bytes takes 200 once parsed. completion.rs, `complete_once`, keeps the parsed request through several calls to the coordinator before `listed` refuses it.

**Fix.** The entries of XML are counted before it is parsed. With over 1,010 it must have 64 bytes for each, as any real completion has, and it takes six times its length from the memory for requests.

**Test.** `xml_is_bounded_in_time_length_and_elements`. `scripts/repros access-3` runs the script that first showed it.

**Cost.** A completion of over a thousand parts may wait for that memory, where before only one of over 256 KiB did.
