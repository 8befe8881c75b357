# access-2: uploads that stalled under 64 KiB kept every other upload out

**Found by** an independent test of access and overload.

**It takes.** A write token, and some thousands of uploads that fall silent early. No fault.

**Trigger.** `--memory 1GB`, as in the test of that promise. 4,500 uploads send 60,000 bytes each, and then nothing. With 400MB, 1,600 do it.

**Seen.** Another editor's upload of 1 MB has no answer in two tries of 35 s. In a run by hand it had none in 100 s, and uploads worked again only when the silent ones timed out, after 120 s. `/readyz` says 200 throughout, so a balancer keeps sending uploads there.

**Cause.** client/src/upload.rs, `is_crowding`, needs `filling.len >= LEAST_BYTES`. So `wait_for` never makes a silent upload with under 64 KiB give up its permit, and `write_unhashed` queues behind those. The pool `filling` is as little as 21% of `--memory`, and 10,000 connections can hold 655 MB of it, so this reaches gateways of up to about 3 GB. The test stalls only 1,000 uploads.

**Fix.** Bytes that are too few to be saved as a stripe count within their connection's own 768 KB, and take nothing of the pool.

**Test.** `uploads_that_fall_silent_early_keep_no_other_out`. `scripts/repros access-2` runs the script that first showed it.

**Cost.** None.
