# access-5: tiny unsigned chunks took many times the gateway's memory

**Found by** an independent test of access and overload.

**It takes.** A write token.

**Trigger.** `--memory 200MB`. 300 connections each put 120,000 bytes with `STREAMING-UNSIGNED-PAYLOAD-TRAILER`, in chunks of one byte.

**Seen.** The gateway grows by 1.04 GB, where 435 MB are promised. That is 3.5 MB a connection, or 35 GB for 10,000, and it is held for long: no upload had ended after 30 s.

**Cause.** s3/src/chunks.rs, `State::pass`, turns a whole read buffer of 256 KiB into one `Vec`, with three `Bytes` and a new string for each chunk of 6 bytes. The `Vec` lives until `s3s` has taken its last piece.

**Fix.** A read buffer is taken apart 64 pieces at a time, whether its chunks are signed or not.

**Test.** `tiny_chunks_are_taken_apart_a_few_at_a_time`. `scripts/repros access-5` runs the script that first showed it.

**Cost.** None.
