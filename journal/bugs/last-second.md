# last-second: an upload is certified though its stripes were lost just before its commit

**Found by** reading the code. It takes a loss beyond f.

**Cause.** The nodes' answers to an upload's last stripe also say that they have the earlier ones. Up to about a second may pass between those and the commit.

**Why it stays.** To ask again would only shorten that time: a disk can always fail between its node's last answer and the commit. The outcome is that of the same loss just after the commit. Promise 1 now states the condition.
