# undated-call: a request with no true date is held up, and replaces a later master

**Found by** a reading of [the limits](../limits.md). **Open.**

**How it shows.** A put by a link, a form or plain HTTP is held up before it reaches a gateway, or one from a clock that is fast by as much as the delay. A master is saved, and the put then replaces it. `undelete` brings the master back.

**Why it stays.** A link is signed long before it is used. One that is used now and one that was held up are the same bytes at the same time, and so is its retry, so [refusing it once](late-call.md) shows nothing.
To date it by its signature would refuse it for good once its key has been written, even by its own first use, as when a browser has lost the answer. That was not built. A link that is signed with `If-None-Match: *` is safe.

Once a gateway has its first byte it is dated like any other put.

**Test.** `a_link_that_was_held_up_replaces_no_later_master`, which is expected to fail.
