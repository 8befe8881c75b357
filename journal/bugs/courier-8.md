# courier-8: one slow put keeps other tokens' large uploads out

**Found by** an independent test of the clients. **Open.**

**How it shows.** Twenty-eight tokens fill a gateway's link with uploads in parts, and another puts 100 MB at 10 KB/s. A new token then had no part saved in 100 s, in two runs of two, while the others saved over 110. Without the slow put its first part took 42 and 46 s.

**The promise.** Promise 16: each token keeps a share of the capacity.

**Cause.** By reading, `Door::fits` in `crates/client/src/admission/door.rs` lets in one long transfer at a time, and `long_guest` lasts as long as its request, even one that has no work in the queue. At this rate that is nearly three hours.

**Test.** [The script](../../tests/regression/overload/one-slow-put-keeps-other-tokens-large-uploads-out.py).
