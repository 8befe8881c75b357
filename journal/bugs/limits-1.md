# limits-1: one token's ZIPs keep every other token's out

Promise. **Open.** An independent test found it in 0.3.0. It is also known as r3-clients-17.

**How it shows.** One token has 32 slow downloads of ZIPs on a gateway. Every other ZIP there gets 503 for as long as those last, though the gateway is idle. Promise 16 gives each token a share.

**Cause.** One semaphore has the places for all tokens, and each is kept until the last byte (gateway/src/folder_zip.rs).

**A fix, untried.** Charge each ZIP to a `Pool`, which shares among tokens. That would mend [limits-2](limits-2.md) too.

**Test.** [A script](../../tests/regression/overload/one-tokens-zips-keep-every-other-token-out.py), which CI leaves out, since the other shows the same with less load. [Another](../../tests/regression/overload/one-tokens-zips-keep-all-others-out.py), which is expected to show it.
