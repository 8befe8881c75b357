# access-6: strangers took gigabytes with many short parameters

**Found by** an independent test of access and overload.

**It takes.** Reaching the S3 port, with fewer dials than the 4,096 a second that the documents say to filter.

**Trigger.** `--memory 400MB`. 3,000 connections each send one `GET` of 30 KB with a made-up access key and 8,500 parameters, `a&b&c…`.

**Seen.** The gateway grows by 1.8 GB, 600 KB for each stranger, and so by about 2.5 GB for the 4,096 that it admits.

**Cause.** s3/src/head.rs, `normalise`, puts no bound on the number of parameters. `s3s` parses them into owned strings, and keeps those while client/src/lib.rs, `recognise`, waits to learn that the key is unknown.

**Fix.** An S3 request has at most 1,200 parameters, as it has 1,200 headers. Either would still be too much for 4,096 strangers, who all wait while the gateway asks whether their token is new. So requests with over 64 of them share room for 65,536 during that wait, on both ports, and get 503 beyond it. A token that the gateway knows never waits there.

**Test.** `few_strangers_with_thousands_of_fields_are_kept_waiting`. `scripts/repros access-6` runs the script that first showed it.

**Cost.** In such a flood a long request may get 503, if its token is less than a second or so old.
