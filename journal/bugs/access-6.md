# access-6: strangers take gigabytes with a query of many short parameters (open)

**Found by** an independent test of access and overload.

**It takes.** Reaching the S3 port, with fewer dials than the 4,096 a second that the documents say to filter.

**Trigger.** `--memory 400MB`. 3,000 connections each send one `GET` of 30 KB with a made-up access key and 8,500 parameters, `a&b&c…`.

**Seen.** The gateway grows by 1.8 GB, 600 KB for each stranger, and so by about 2.5 GB for the 4,096 that it admits.

**Cause.** s3/src/head.rs, `normalise`, puts no bound on the number of parameters. `s3s` parses them into owned strings, and keeps those while client/src/lib.rs, `recognise`, waits to learn that the key is unknown.

**Why it is open.** No fix has been tried yet. Suggested, from reading: refuse over a few dozen parameters in `normalise`. No supported operation has more.

**Test.** `scripts/repros access-6` runs [its script](../../repros/access/strangers-take-gigabytes-with-many-short-parameters.py), which is expected to show the bug.
