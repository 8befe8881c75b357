# last-second: an upload is certified though its stripes were lost just before its commit

**Found by** reading the code. It takes a loss beyond f.

**Cause.** The nodes' answers to an upload's last stripe also say that they have the earlier ones. Up to about a second may pass between those and the commit.

**Why no server can fix it.** Take any run that certifies an upload, and let the disks fail just after their nodes' last answers. The gateway and the ledger get the same messages until the certificate has gone out, so they certify that run too.
b7cba580 asked the nodes again before the commit, which moved those last answers and kept the gap. It lasts longer if the ledger stalls. The outcome is that of the same loss just after the commit, and promise 1 states the condition.

**Test.** `an_upload_that_is_lost_just_before_its_commit_is_not_certified`, which is expected to fail. It holds the commit up, and rots every disk meanwhile.
