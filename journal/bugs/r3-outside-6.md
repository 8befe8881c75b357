# r3-outside-6: AWS's SDK for JavaScript can't trade an ID token

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** With the address that [the manual](../../docs/sign-on.md) gives for STS, the SDK posts to `/sts/`, and gets 404. It reports an error in parsing XML.

**Cause.** Only `/sts` is routed (gateway/src/lib.rs).

**A fix, untried.** Route both, and try every SDK that the manual names.

**Test.** [A script](../../tests/regression/security/the-javascript-sdk-cannot-trade-an-id-token.py), which is expected to show it.
